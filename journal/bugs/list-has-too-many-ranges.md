# `reopen --list` refused a list that a recovery can write

**Found by** a tester (a model), by reading. A test on real processes confirmed it.

**How it showed.** A pool with 257 ranges in the list made the command fail, and no pool was reopened. A recovery that closes a whole pool lists all that lies between the operator's 256 closures.

**Cause.** Each pool was one operation, which may name 256 ranges.

**Fix.** A pool with more takes several operations. The limit on what stays closed is as before.

**Cost.** None.

**Test.** `a_list_reopens_all_that_lies_between_as_many_closures_as_a_pool_may_have` in `chimera/tests/completion.rs`.
