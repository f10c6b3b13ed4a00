# Two blocks that awaited a quorum were executed at every tick

**Found by** a model's reading of the code. It was shown in a unit test, and not on processes.

**Cause.** A block that drops records on its leader's word is undone, and waits for a quorum. The replica remembered only the last such block, so two of a faulty leader's displaced each other, and each was tried again in every turn.

**Fix.** It remembers each for as long as it keeps the block.

**Cost.** None.

**Test.** `rival_blocks_that_drop_records_are_each_tried_once_until_a_quorum_comes` in `consensus/src/executor/tests.rs`.
