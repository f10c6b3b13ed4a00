# A stay with a sold-out night stayed pending

- **Found by** a tester (a model), with `sold-out-stay-is-pending-for-good`.
- **Cause.** It awaited surveys of each pool from the holders of all of its pools.
- **Fix.** Each pool waits only for its own holders.
- **Test.** `crates/chimera/tests/openings/outcomes.rs`.
- **Cost.** None known.
