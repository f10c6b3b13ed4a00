# An import put withdrawn units back on sale

**Found by** a model that tested the operator's commands; the manual admitted one case. A second model found the false alarm below.

**How it showed.** A file that had once grown by a row was imported again, unchanged, after two of its nights were withdrawn. They went back on sale, and the command exited with 0. The reverse also happened: while bookings pulled a pool's units, an import called them withdrawn.

**Cause.** The base chain forgets a withdrawn unit, so it takes it as new stock. The import guessed at the past from whether a chunk's key had been used, which any nearby change of the file defeats. It looked for units with one read of each partition, and a unit on its way is in none.

**Fix.** The ledger's feeds have every withdrawal for as long as its pool is on sale. The import reads them, skipping the bookings, and sets aside each row with such units before it stocks anything. A unit counts as gone only if, after all earlier transfers have arrived, no partition shows it and no feed shows it moving. This needs no new rules, and covers what 0.2.0 withdrew.

**What failed.** Looking twice, with a calm status between the looks, still missed units that were moved again and again; the feeds' moves close that gap. A set of withdrawn units on the base chain was rejected, since it would know nothing from before rules 3.

**Cost.** An import lists the pools near its rows, and if any exists already it reads the operator's records in each partition once.

What a recovery takes off sale was in no feed, which was [fixed later](old-file-undoes-recovery.md).

**Tests.** `withdrawn_units_stay_off_sale_however_the_file_changes` and `units_on_their_way_are_not_called_withdrawn` in `crates/chimera/tests/completion.rs`.

A later tester found that `--restock` failed for withdrawn units in over 1,024 ranges. They are now split, as `withdrawn_units_are_restocked_however_scattered` shows.
