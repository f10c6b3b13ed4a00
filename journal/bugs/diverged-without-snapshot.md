# A validator that diverged before the first snapshot needed a restart

**Found by** a model's reading of the manual, which admitted it.

**How it showed.** A real node's state was emptied in memory. It couldn't reproduce the next decided block, and then waited for a snapshot that a quiet partition never makes.

**Cause.** Only a certified snapshot ended a divergence, although the log has all that the state was made from.

**Fix.** If the replica knows of no snapshot that would do, the process opens the partition again, as it does for [a wrong record in memory](wrong-memory.md). It does so once for each block. A fault of the program shows again
at that block, and the validator then stays silent and reports it, as before.

**Cost.** One needless replay after a fault that isn't the memory's.

**Test.** `a_validator_whose_memory_went_wrong_before_the_first_snapshot_reads_its_log_again` in `node/tests/damage.rs`.
