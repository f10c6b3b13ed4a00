# The store for bookings and keys

## Problem

With 100 million bookings and 15 million pools, a validator should need at most 6 GiB, restart within 30 s, and keep 80% of
its empty-state rate. With every record in memory, at 107 bytes each, the records alone would take 11 GB.

**None of the three is met.** Such a validator measured 9.5 GB, 44 s to restore, and about 40% of the rate.

## Options

| Store | µs a booking | Disk |
|---|---|---|
| redb 5.0.1 with a 1 GiB cache, records only (`experiments/booking-store`) | 14.5 in the first million, 21.1 in the fifth | a file of 2,281 MB at 5 million |
| the same with a 64 MiB cache | 18.0 and 26.2 | the same |
| own records, old ones read from the snapshot (chosen), whole execution | 3.4 in the first 4 million, 4.2 at 20 million, 4.9 at 100 million | about 110 bytes a booking |

redb pays a copied B-tree path for each random key, and would still need undo and certified snapshots on top. fjall wasn't
tried. Smaller records were ruled out by arithmetic: a key and an operation's digest alone are 33 bytes.

Full chunks of 8,192 records never change and are already pieces of the snapshot. Once a snapshot is on disk, a replica drops
the chunks that it holds, but for the newest 160. What stays is the key index, and a checksum and an offset for every 32
records. A lookup reads one such group, of about 3 KB. A failed read or checksum stops the node. Later snapshots name cold
pieces by their hashes without reading them.

## Measurements

`cargo run --release -p chimera-inventory --example measure -- 7500000 100000000 2500`: one thread's CPU time, in one process
that holds a joint partition and both base chains, so each pool twice. There is no consensus, network or log. Cancellations
pick any earlier booking alike, which is the worst case. All files, redb's too, were on tmpfs, so every read hit the page cache,
whose memory isn't counted. One run each, on a 32-core AMD EPYC with a load average of 30 to 120 from other work.

| Pools, bookings | µs a booking | Longest block of 2,500 | Peak memory | Snapshot | Restoring it |
|---|---|---|---|---|---|
| 400,000, 1 million | 1.7 to 2.8 in eleven runs, median 1.9 | | | | |
| 3 million, 20 million | 3.4 to 4.2 | 106 ms | 1,766 MB | 2,327 MB | 6.3 s |
| 15 million, 100 million | 4.5 to 5.4 | 179 ms | 9,516 MB | 11,706 MB | 44.4 s |

- Pools are most of the memory: 6,693 MB before the first booking. In the largest run the base chains' outboxes were never
  acknowledged, a flaw of the example that is now mended. At 2 million pools it added 105 bytes a pool, so the true peak is
  probably about 8 GB. From 20 to 100 million bookings, memory grew by 19 bytes a booking.
- The rate falls with the pools more than with the records: it was already 4.6 µs in the first 20 million.
- A real restart takes longer. It reads every piece once more beforehand, and then replays the log since the snapshot: up to
  about 2.5 million bookings at this size.
- A random read of 4 KiB from this machine's disk took 106 µs at the median. With no page cache, two for each cancellation
  would add about 25 µs a booking.

`chimera faults --rate 2000` on `small` passed, with kills, wipes and a rollback, in a build that kept no stored chunk in memory.

## What failed

Restoring first put each key in the index as it came, with prefetching, which took 350 ns a record. It now sorts them into
shards and fills one at a time.

## Next

- Keep a base chain's pools, which are mostly empty, and retired pools, in less than 170 bytes each.
- Restore chunks on several threads, and check pieces only once.
- Find what makes the longest blocks. Freezing touches every page of pools, and is the first suspect.
