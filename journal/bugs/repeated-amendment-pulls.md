# A committed amendment's repeat stayed pending

- **Found by** a tester (a model), with `repeated-amendment-stays-pending`.
- **Cause.** Only a block knows an operator's joint keys, and the repeat first sought units.
- **Fix.** An amendment that is in doubt is sent to a block once.
- **Test.** `a_committed_amendment_is_repeated_without_the_units_that_it_once_pulled`.
- **Cost.** One more block for such an amendment.
