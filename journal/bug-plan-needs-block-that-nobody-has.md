# A recovery's plan needs a block that nobody has

This bug is open. Its one attempt was undone.

**Found** on 2027-01-08, when the set-up of a model's script failed in 2 of 27 runs.

**How it showed.** `recover plan` said that the disk lacks blocks which a quorum has signed. Waiting and restarting every validator didn't change that.

**Cause,** from the logs and the code. The ledger went solo just before it lost its disk. A partner had got the quorum of the last block, and not the block. It showed that quorum to the restored validator, which kept it in its log.

**What helps.** After stopping all validators, the partners' too, and restoring the backup again, the plan was made in 2 of 2 tries. It was not signed or finished.

**Test.** `known-issues/scripts/plan-needs-block-that-nobody-has`, by a race.

**An attempt that was undone.** On 2027-01-08 a plan was made to fall back on its last decided block when a later decision's block was missing. Models that tested it lost certified bookings in every run: with gateways running, the plan dropped blocks
that its own intact witness had, but whose decisions that had not yet seen. Another attempt must keep every block that may lie below the missing one.
