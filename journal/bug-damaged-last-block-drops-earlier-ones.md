# Damage to a backup's last block made a recovery drop whole ones before it

**Found by** a tester (a model), who saw `damaged-follower-backup-loses-bookings` lose the bookings before the damage too.

**How it showed.** With no block beyond the damage, [nothing refuses the plan](bug-damaged-follower-backup-loses-bookings.md), and it dropped the whole tail of a follower's log.

**Cause.** That tail has only authenticated polkas, and a start recalled just the last. Without its block that one counts for nothing.

**Fix.** If a damaged backup lacks the block of its last authenticated polka, a start verifies and learns the latest one whose block it has.

**What stays.** The damaged last block itself is lost unless a running validator has it, as if the backup had been made a moment earlier. Only the log names that damage.

**Still open.** A tester (a model) showed that this fix misses two cases, in each of which 0 of 20 bookings were left. Blocks that were fetched have no polkas, but only one quorum after the last, so nothing proves them once that block is gone.
Before [a backup counted only for its blocks](bug-lagging-backup-bars-recovery.md), that plan was refused. That fix stays, since the bug that it mends needs no damage and costs the whole ledger.
And a validator's own disk isn't covered, since it is locked on the damaged block. The plan should be refused, or name those blocks, when a gap follows executed blocks above its anchor; that was not built.
The known issues' scripts `damaged-last-block-loses-fetched-blocks` and `damaged-last-block-of-own-disk-loses-tail` show them.

**Cost.** A signature check for each ledger when such a log is opened.

**Test.** `damage_to_the_last_block_of_a_followers_backup_costs_none_before_it` in `chimera/tests/service/recovery/backups.rs`.
