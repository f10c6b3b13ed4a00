# A suspended account's booking stayed pending

- **Found by** a tester (a model), with `suspended-booking-stays-pending`.
- **Cause.** The answer to a recall was dropped.
- **Fix.** A refused recall is heard like any pull.
- **Test.** `crates/chimera/tests/openings/outcomes.rs`.
- **Cost.** A round waits for that answer.
