# No recovery could be made from a lagging validator's backup

**Found by** a tester (a model), with `backup-of-lagging-validator-bars-recovery`.

**How it showed.** A validator was backed up while it caught up. When only that backup was left, every plan was refused, since the disk lacked blocks that a quorum had signed. Restoring it again didn't help.

**Cause.** A log can hold a decision before its block, as the highest polka or as the proof of a view. The restored validator told everybody of it.

**Fix.** A start ignores the decisions before a backup's closing record whose blocks the log lacks. That makes it the backup of a moment earlier, and mends backups that exist already. Such a log is no witness and casts no vote,
so nothing rested on what it had heard. A plan still gives up no decision that any running process shows, which is where [another attempt](plan-needs-block-that-nobody-has.md) failed.

**What stays.** A backup that has a handover without its blocks is still of no use alone, since no recovery goes back beyond a change of validators.

**Cost.** None.

**Test.** `a_backup_that_had_heard_of_a_decision_before_its_block_is_recovered_from` in `chimera/tests/service/recovery/backups.rs`.
