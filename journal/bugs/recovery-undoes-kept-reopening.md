# A recovery undid a reopening that one partition had kept

**Found by** a tester (a model), with `recovery-undoes-kept-reopening`.

**How it showed.** A pool was closed after the backup, and reopened while one partner was dark. After the recovery it was closed everywhere.

**Cause.** Nothing said which of two partitions had heard more from the base chain. So the plan kept the closures of both, and guessed whose rules were the later.

**Fix.** Under rules 3 each side notes the time of the base chain's block up to which it has everything, and of the last from which it has anything. The plan takes no policy from a side that is surely behind another.

**What is left.** A side's closures still count if the base chain has forgotten hearing from it, since an earlier recovery there may have made them. The operator then repeats the reopening.

**Cost.** A side has 16 more bytes.

**Test.** `of_two_partitions_that_are_ahead_the_one_that_has_heard_more_counts` in `inventory/tests/inventory/amending.rs`.
