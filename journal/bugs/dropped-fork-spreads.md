# A dropped fork spread to empty disks

**Found** on 2027-01-08 by a model that tried to break [an earlier fix](recovery-from-older-epoch.md), and had written none of the code.

**How it showed.** A recovery had forgotten a change of validators, and one machine returned on its old disk. Processes that were started on empty directories, as the manual asks, then reported `dropped_fork` too.

**Cause.** The replica knew that its ledger had left its line, and still handed out its handovers and blocks. Their signatures are real, so a new process took whichever came first.

**Fix.** Such a replica sends no handover, block, quorum or snapshot. Its status still names its line. Its API serves no handovers or checkpoints either, which would have misled clients in the same way.
A validator that was removed long ago is now shown the ledger's line too. It used to be ignored, and so never learned that it was on a dropped fork.

**What was not chosen.** A validator falls silent only when all of its own ledgers have left it. Otherwise a faulty partner could silence a ledger's validators in their shared partition.

**Still so.** It can't know before a quorum has answered it. And in a shared partition its first exchange can show a rival handover, which ends that partition's bundles. Nobody can tell that from a faulty
ledger that has signed two sets, and holding the proof back would leave that ledger's victims stuck.

**Cost.** None.

**Tests.** The two that begin with `such_a_disk` in `consensus/tests/scenarios/disks.rs`. `a_disk_with_a_handover_that_a_recovery_forgot_ends_no_bundles` in `chimera/tests/service/recovery/mishaps.rs` was expected to fail until [a later fix](forgotten-handover-ends-bundles.md).
