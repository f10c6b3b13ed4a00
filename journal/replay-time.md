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

## A second look

A profile of a start on about 900,000 bookings showed 0.6 to 0.7 s of CPU in each busy partition. Execution was three quarters of it, and spread thinly: outcomes and
extracts together were about a quarter. With a cold page cache, opening the log took 90 ms, the survey 27 and restoring the snapshot 70. After the slowest validator's replay, the protocol
took another 1.1 s.

| Attempt | Its own gain | |
|---|---|---|
| Change the view while the last witnesses are awaited | 0.2 to 0.5 s after a restart of all; see below | Kept. |
| The survey reads only the start of each block | 9 ms for 27, in five alternating starts each | Kept. |
| Read eight segments of the log at once | A median of 82 ms for 92, with ranges that overlap | Dropped. |
| Twice as many snapshots again | In the quietest run of each, replay took 0.80 s for 1.30, and the gap was 1.7 s for 2.1. Its two runs on a saturated machine had gaps of 3.3 and 3.7 s | Dropped. The interval is a rule of the chain, so existing logs would replay differently. A leader could ask for the extra ones, but their cost at p99 couldn't be measured. |

### Changing the view early

Nobody may vote again in its last view, and each used to ask for the next only once it trusted its log. It now asks as soon as it has heard that all its ledgers lack a
quorum without those who are starting. These are the gaps in ms of `chimera-wansim restart-all --transport datagrams --replay-ms N --runs 3 --seconds 9`. They include 200 ms of downtime.
Other changes landed between the two columns; straight after this one alone, the worst of each row was 1,045, 1,990, 3,517 and 6,067.

| Longest replay, ms | Before | After |
|--:|---|---|
| 0 | 1,284, 1,378, 1,349 | 1,088, 1,063, 1,070 |
| 1,000 | 2,309, 2,398, 2,215 | 1,985, 1,997, 2,071 |
| 2,500 | 3,966, 4,079, 3,842 | 3,476, 3,891, 3,671 |
| 5,000 | 6,237, 7,232, 6,099 | 7,256, 5,845, 5,951 |

When replays differ by seconds, some runs still take two or three terms. In the runs that I traced, the leader proposed before anybody could vote and then handed off, probably taking itself for deaf. What failed:

- Passing over leaders who were still replaying gave the term to a worse placed one. Everyone is awaited anyway.
- A leader that proposed nothing until it trusted its own log ended most of those handoffs. But when validators start one by one it is the last to do so, and it was deposed.
- A leader that was the last to start had missed every entry offered to it, and was deposed for leaving them out. Trusting the log now offers them again.
- A validator that one ledger needed, and that had to rejoin another by a marker, helped into a term in which it couldn't vote. That term went solo.

### Where it stands

The command is that of the first figures, with the data in memory, on a 32-core machine that other programs kept 80 to 100% busy. Every run of the final build is listed, but for one with the fault at 30 s, in which a validator was back after 4.1 s.

| | Machine under 95% busy | Saturated |
|---|---|---|
| All restart: longest replay, s | 1.3, 1.3 | 2.5 |
| All restart: longest gap, s | 2.1, 2.1 | 2.9 |
| All restart: until all vote everywhere, s | 2.5, 2.5 | 3.9 |
| One restarts: replay, s | 0.9 | 1.2, 2.7, 3.5, 5.4, 6.7 |
| One restarts: until it votes everywhere, s | 2.3 | 5.4, 7.1, 4.9, 7.7, 9.1 |

So both targets of 3 s are met while the machine has some CPU to spare, and a single restart misses its target when there is none. Its 65 blocks then come slowly too. Snapshots are written at a low priority,
and took 9 s in place of 2 on the saturated machine, which lengthens the replay by as many seconds of bookings. A real power cut, and separate machines, weren't measured.

## With a large state

These are single runs of `benchmarks/restart --validators 1`, with the data in memory, on a busy machine. Bookings resumed after 2.3 s with 4 million bookings, and that was mostly replay.
With 10 million pools the gateway was ready and booked after 9.7 s, so **the target of 3 s is missed**. The shared partition had opened after 5.5 s. A profile of the base chain showed:

| Step | s | What would shorten it |
|---|--:|---|
| Restoring the pools | 3.3 | Pages that are stored as they lie in memory, with their digests |
| Sorting the catalog | 1.5 | Keeping its order in the snapshot |
| Replaying the stock since the snapshot | 5.3 | More snapshots |

Snapshots are further apart the more pools there are, since each encodes them all. Five times as many would cost five times that, so they must first encode only the pages that have changed.

### Cheaper snapshots, more often

Encoding only changed pages was not built, since bookings touch most blobs of 8,192 pools. Nor were stored digests, which would add 160 MB to each snapshot. Instead:

1. A row has only the fields that differ from the row before, so an untouched pool takes a byte. Snapshots of many pools come four times as often. Workers decode the rows and sort the catalog.
2. Names are hashed side by side, the catalog copies none, and stock prefetches its slots of the index.

These are runs of `benchmarks/restart --pools 10000000 --validators 1`, side by side, each on eight shared cores at a load average of 100. **That load sets the waits**, so compare the CPU. Only 19a3d511 was built with LTO.

| | Booked after, s | The validator's CPU, s | The gateway's |
|---|--:|--:|--:|
| 19a3d511 | 24.8, 17.9, 19.9 | 24.0, 23.4, 25.1 | 18.6, 19.6, 19.5 |
| With 1 | 9.4, 10.2, 11.7 | 11.4, 11.5, 12.1 | 9.7, 9.6, 10.2 |
| With both, once, later, at a load of 200 | 8.5 | 11.9 | 10.2 |

In one profile each of a validator that opened the same folder, 2 cut the CPU from 13.1 s to 9.9, and that of the base chain's own thread from 3.6 s to 3.1. The last row does not confirm that. **So the target of 3 s is not shown to be met.**
That thread's time is spread over the replay of stock and filling the table. Where the last snapshot falls also matters, and was not varied. Nor was it measured what the extra snapshots cost under bookings.
