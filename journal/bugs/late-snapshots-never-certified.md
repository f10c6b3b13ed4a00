# A validator that wrote its snapshots late never pruned its log

**Found by** a model's reading of the code. It was shown in a unit test, and not on processes.

**Cause.** A replica kept only the newest quorum on a snapshot. If the next came before it had written its own, that one was never compared or certified, and only a certified snapshot lets the log go.

**Fix.** It also keeps the quorums of the snapshot that it is writing, and of the one that waits.

**Cost.** None.

**Test.** `a_snapshot_that_is_written_after_later_ones_are_certified_still_meets_its_quorum` in `consensus/src/sync/snapshots.rs`.
