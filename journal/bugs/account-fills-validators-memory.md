# One account filled a validator's memory

**Found by** a tester (a model), with `account-fills-validators-memory`. It attested a large booking 8,000 times in each of 15 pairs, and the idle validator held 1,438 MiB more.

**Cause.** Each partition kept its newest 160 chunks of records, of up to 4 MB each, and 48 MB of outcomes, for good. One account can open 2,048 partitions.

**Fix.** Those two caches now claim from one budget of 512 MiB for the process (`inventory/src/storage/budget.rs`). One at work may hold as much as it leaves free. A partition on a common worker gives back what doesn't fit in half of the budget, when it rests. Records that are dropped are read from the snapshot, as older ones always were, so execution doesn't depend on it.

**Tests.** `the_replicas_of_a_process_keep_stored_records_in_memory_only_within_one_budget` in `inventory/tests/inventory/cold.rs`, and one in `budget.rs`.

**Cost.** With more than three very busy partitions, or after a restart, more old records are read from the disk.
