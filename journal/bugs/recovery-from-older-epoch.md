# A recovery from backups of an older epoch forked the ledger in silence

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** The validators were changed after the backups, and then all disks were lost. The recovery made epoch 1 again. A gateway that returned on its own disk was ready, and its `latest` reads denied a certified
booking. Its quorums also made the recovered validators think that they lacked blocks.

**Cause.** Votes and the answers to reads name a set only by its number, and the same keys had signed both chains. Replicas compared their lines of handovers only in shared partitions.

**Fix.** `consensus/src/lines.rs` notes which validators have another line. Their answers don't count for reads, their other messages are ignored, and so are the quorums in any such peer's status. A replica that a quorum has left reports `dropped_fork`.
A validator's status goes ahead of its first answers, so no read slips through before the lines are compared.

Refusing the plan on the evidence of the `.votes` files was rejected. Those are usually lost with the disks, and the ledger would have no way back at all.

**Cost.** One more exchange of statuses between a reader and each validator. In a shared partition such a process still shows a rival handover, which ends that partition's bundles.

**Test.** `disks_with_a_handover_that_a_recovery_forgot_answer_nothing_and_mislead_nobody` in `consensus/tests/scenarios/disks.rs`.
