# Damage to a backup's last block made a recovery drop whole ones before it

**Found by** a tester (a model), who saw `damaged-follower-backup-loses-bookings` lose the bookings before the damage too.

**How it showed.** With no block beyond the damage, [nothing refuses the plan](damaged-follower-backup-loses-bookings.md), and it dropped the whole tail of a follower's log.

**Cause.** That tail has only authenticated polkas, and a start recalled just the last. Without its block that one counts for nothing.

**Fix.** If a damaged backup lacks the block of its last authenticated polka, a start verifies and learns the latest one whose block it has.

**What stays.** The damaged last block itself is lost unless a running validator has it, as if the backup had been made a moment earlier. Only the log names that damage.

**What it missed.** [Blocks that were fetched](damaged-last-block-loses-fetched-blocks.md), and [a validator's own disk](damaged-last-block-of-own-disk.md).

**Cost.** A signature check for each ledger when such a log is opened.

**Test.** `damage_to_the_last_block_of_a_followers_backup_costs_none_before_it` in `chimera/tests/service/recovery/backups.rs`.
