# A recovery dropped a backup's damaged last block in silence

**Found by** a tester (a model).

**How it showed.** A bit flipped in a backup's last block. The plan was made without it, and only the log mentioned damage, although another copy might have had the block.

**Cause.** A start [sets aside](lagging-backup-bars-recovery.md) a backup's decisions whose blocks it lacks, and a lock on a missing block counts for nothing. Neither asked whether damage had taken the block.

**Fix.** If a backup has a gap after its highest proven block, and such a decision or lock, a plan without witnesses is refused as for any other damaged block. `--give-up-missing` goes on.

**What stays.** A last block that the log names nowhere else can't be told from any other record. A validator's own disk still goes on without its last block: refusing there too, as I first did, let one damaged non-witness [bar `finish`](damaged-non-witness-bars-finish.md) again.

**Cost.** One more case needs that flag.

**Test.** `a_backups_damaged_last_block_is_given_up_only_at_the_operators_word` in `chimera/tests/service/recovery/damage.rs`.
