# One account filled a validator's memory

**Found by** a tester (a model), with `account-fills-validators-memory`. It attested a large booking 8,000 times in each of 15 pairs, and the idle validator held 1,438 MiB more.

**Cause.** Each partition kept its newest 160 chunks of records, of up to 4 MB each, and 48 MB of outcomes, for good. One account can open 2,048 partitions.

**Fix.** Those two caches now claim from one budget of 512 MiB for the process (`inventory/src/storage/budget.rs`). One at work may hold as much as it leaves free. A partition on a common worker gives back what doesn't fit in half of the budget, when it rests. Records that are dropped are read from the snapshot, as older ones always were, so execution doesn't depend on it.

That alone left 1,031 MiB: records stay in memory until a snapshot has them, which was up to 32 MB in each idle partition. A snapshot can't depend on a process's memory, and one by a leader's request takes 80 blocks. So under rules 5 time counts as work in an opened partition, once that has a sixteenth of a snapshot's work and more than the snapshot costs. It then takes one within 30 s.

The process still held 1,000 to 1,300 MiB, of which only 322 were in use after 40 s: the allocator returns freed memory only amid other work. So a thread now has it do that whenever the process has been idle for 5 s (`chimera/src/allocator.rs`). Only the script tests that.

**What is left.** An idle partition can still keep 2 MB of such records and an open chunk of 4 MB, which is 12 GB for 2,048. A partition that is solo takes no snapshot.

**Tests.** `an_opened_partition_with_much_to_save_…` in `first_use.rs`, `the_replicas_of_a_process_keep_stored_records_in_memory_only_within_one_budget` in `inventory/tests/inventory/cold.rs`, and one in `budget.rs`.

**Cost.** With more than three very busy partitions, or after a restart, more old records are read from the disk. Opened partitions with about 600 to 10,000 bookings a second take more snapshots.
