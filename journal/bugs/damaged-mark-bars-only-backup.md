# Damage to a backup's spare mark barred the recovery from it

**Found by** a tester (a model), with `damaged-mark-bars-only-backup`. It came from [another fix](damaged-last-block-loses-fetched-blocks.md).

**How it showed.** A backup ended with a proposal that had no polka, and a bit flipped in its first mark. The plan was refused, although every block and quorum was whole.

**Cause.** Any gap after an unproven block was feared to have held its proof.

**Fix.** The store says how long a record in a gap can have been. A gap with no room for a block or a quorum doesn't count.

**Still open.** If a mark's whole file is lost, the log doesn't say what that held. The plan then needs `--give-up-missing`, which keeps every whole block.
Ignoring gaps between marks was not chosen, since a validator that was restored and backed up again has its blocks there.

**Cost.** None.

**Tests.** `damage_that_is_too_short_for_a_quorum_bars_no_recovery` in `chimera/tests/service/recovery/damage.rs`. `the_loss_of_a_file_with_only_a_backups_mark_bars_no_recovery` is expected to fail.
