# A crash of all processes just after a handover stopped the ledger for good

**Found** on 2027-01-08 by a model that tested the core, and had written none of the code. It met the bug by chance in a run with churn, and then aimed at it.

**How it showed.** Every process was killed just after it had taken on a new set. On untouched disks, each validator then stayed one block below the handover, and never voted again.

**Cause.** A handover is synced to its archive at once, and its decision reaches the log up to half a second later. A start takes the archive's newest handover as a checkpoint, but didn't give its
decision to the chain. Peers send a handover only to those who lack it, and nobody did. The simulator missed it since its processes started with no checkpoint. Those with sound disks now start as a node does.

**Fix.** A start verifies and learns the decision of any ledger's last handover that lies above its chain.

**Cost.** One check of a signature at such a start.

**Test.** `a_handover_that_every_archive_has_and_no_log_is_still_decided` in `crates/consensus/tests/scenarios/disks.rs`.
