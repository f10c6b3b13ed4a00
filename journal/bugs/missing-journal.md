# A missing journal passed for a clean stop

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** Validators that could not write `DATA_DIR.votes` were killed, and their `N.journal` folders went missing. They started with no complaint, and certified a room again.

**Cause.** Nothing recorded that a journal should exist. The last votes would have shown the loss, but a validator that couldn't write them only warned. After a power cut they may lag in any case.

**Fix.** A worker makes its journal's first file, and then the empty file `N.journaling`, before any vote relies on them. A clean stop removes them in the other order. If a start finds the mark and no journal, or an empty
folder, that worker's partitions count as lost. A validator that can't write its last votes exits, at its start or before it sends the vote.

**Cost.** Two more syncs when a worker takes its first partition, and one at a stop. A validator that ran with the warning must be given a writable folder before the upgrade.

**Tests.** `a_booking_that_only_the_journal_has_survives_a_crash_and_damage_there_is_noticed` in `node/tests/damage.rs`, and `a_validator_that_cannot_keep_its_last_votes_ends_and_does_not_start` in `node/tests/directories.rs`.
