# A recovery's plan needs a block that nobody has

This bug is open, and has had no attempt.

**Found** on 2027-01-08, when the set-up of a model's script failed in 2 of 27 runs.

**How it showed.** `recover plan` said that the disk lacks blocks which a quorum has signed. Waiting and restarting every validator didn't change that.

**Cause,** from the logs and the code. The ledger went solo just before it lost its disk. A partner had got the quorum of the last block, and not the block. It showed that quorum to the restored validator, which kept it in its log.

**What helps.** After stopping all validators, the partners' too, and restoring the backup again, the plan was made in 2 of 2 tries. It was not signed or finished.

**Test.** `known-issues/scripts/plan-needs-block-that-nobody-has`, by a race.
