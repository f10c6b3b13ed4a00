# How long a restart replays

**Problem.** After a power loss on every validator at peak load, bookings stopped for 6.5 s, and 4.2 s of that was replay. A snapshot came every
1.2 million bookings and took another three fifths of that time to write, so a restart could replay 1.9 million.

A profile of 1.2 million bookings in each of two partitions showed 4 to 5 µs for each, on a busy machine. Reading the log, its checksums, consensus and the kernel were 9%
together. SHA-256 was 12%, and the rest was execution, spread thinly.

| Option | |
|---|---|
| Read, decode and hash on other threads | At most the 9%. Not built. |
| Take the outcomes' root from the header | I estimate a third. A replay could then no longer find that it differs. Not built. |
| **Four times as many snapshots, written twice as fast** | Chosen. At most about 400,000 bookings are replayed. Records are written once either way, and [a trial](snapshot-stall.md) with still more snapshots had cost nothing. |

Each snapshot also reads back up to 110 MB of older pieces. That now comes after the snapshot is reported, since it would otherwise have doubled the time to write one.

## Figures

`benchmarks/measure --network small --rate 25000 --seconds 54 --fault restart-all --fault-at 47`, beside the same with `restart-other`, on one 32-core
machine that was 80% busy. The fault comes at 1.2 million bookings in all, which is near the worst moment for the new interval and under a third of the old one's worst.
Processes are killed, so the page cache survives. Three pairs in turn, built without link-time optimization. The host took 2 to 6% of the machine in the first three of the six runs.

| | Old interval, no scrub | New interval, scrub |
|---|---|---|
| All restart: longest replay, s | 7.2, 5.2, 3.8 | 3.8, 2.0, 1.8 |
| All restart: longest gap, s | 7.9, 6.1, 4.5 | **5.0**, 3.0, 2.6 |
| One restarts: replay, s | 4.8, 3.4, 3.0 | 2.5, 1.4, 1.5 |
| One restarts: until it votes everywhere, s | 7.0, 5.0, 5.1 | **3.9**, 2.6, 2.9 |
| Before the fault: the median second's p99 in the two networks, ms | 576 and 578, 636 and 650, 473 and 490 | 671 and 688, 639 and 607, 469 and 507 |

Both targets of 3 s were met in two runs of three. The old build took no snapshot in these runs, so the last row compares no upkeep at all with snapshots, their checks and the
scrub together. In the one undisturbed pair that cost 1.4%, but the runs differ by far more, so they don't show that it is under 3%. The p99 during a repair wasn't measured,
nor was any of this on `tessera` or on separate machines.
