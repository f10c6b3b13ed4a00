# One damaged block made a recovery drop the rest of a backup

**Found by** a tester (a model), with `damaged-backup-loses-later-bookings`. It came from [another fix](lagging-backup-bars-recovery.md).

**How it showed.** A bit flipped in the eleventh of a backup's 40 bookings, and the validator whose older backup had that block was down. The recovery went through, and kept 10 bookings.

**Cause.** Decisions beyond a hole wait until it is filled. Only the highest polka in the record of votes told the chain of them, and a start dropped that from a backup if it was a decision.

**Fix.** A backup's decision is ignored only if the log lacks its block, even beyond a hole. A start also learns each ledger's highest decision beyond a hole, since the polka alone would not do for a backup that is both damaged and lagging.

**Cost.** As before that other fix, a plan is refused while no disk has the damaged block, unless [the operator gives it up](plan-needs-block-that-nobody-has.md).

**Test.** `a_plan_waits_for_a_damaged_block_of_a_backup_and_keeps_those_beyond_it` in `chimera/tests/service/recovery/backups.rs`.
