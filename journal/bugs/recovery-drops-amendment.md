# A recovery from certificates dropped an amendment

**Seen.** A booking was amended to a suite, and the disks were lost. It came back on its first room, and the suite was sold again, although the evidence had the certificate and the operation.

**Cause.** The reader of evidence took every object within an operation for an outcome that was saved beside it. So `amend` lost its `to`, and matched no certificate. A certificate without its operation was then passed over in silence.

**Fix.** `to` stays. An amendment that nothing ties to a booking is named in the plan, and its units are listed as doubtful.

**Test.** `an_amendment_comes_back_with_its_operation_and_its_units_stay_off_sale_without`.
