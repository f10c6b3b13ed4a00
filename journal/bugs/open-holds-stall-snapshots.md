# Open holds stalled every snapshot

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`open-holds-stall-snapshots`).

**How it showed.** With 3 million holds, bookings stopped for seconds at each snapshot, and with 9 million for minutes.

**Cause.** A snapshot tells gateways each held unit's deadline. A validator worked those out from every open hold's record, from the disk, on the partition's thread. Its reads of pools did the same for all overdue holds, again after each block.

**Fix.** A validator keeps the deadlines as a gateway does, from the changes that it works out for each extract anyway. The snapshot's thread encodes them, and reads look them up. Snapshots have the same bytes as before.
To check that, the kept deadlines were once compared with the records after every block of the property tests, under rules 2 and 3, and of the simulator's fixed seeds.

Reading the records on the snapshot's thread was not chosen. It needs the index for any hold that has a replacement, and would not have helped the reads.

A first version kept only what gateways are told. Under rules 2 that lacks a replacement's earlier deadline, which a test of validators' reads noticed, so under those rules a validator keeps both.

**Cost.** A validator needs about 16 to 32 bytes for each held unit, and merges them as blocks come. Under rules 2 it is twice that.

**Test.** `neither_a_snapshot_nor_a_read_of_a_pool_goes_through_the_open_holds` in `crates/inventory/tests/inventory/cold.rs`.
