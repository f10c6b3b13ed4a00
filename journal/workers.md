# Workers

Each partition had two threads, its own connections and its own syncs. One validator with 1,275 idle partitions took 2,557 threads, 10,218 descriptors, 1.3 GB, 0.8 cores
and 35 s to start. The options below were weighed on paper, and only the chosen ones were built.

## How both ends agree on a link

| Option | Verdict |
|---|---|
| As many workers as cores, with frames passed between threads | Most frames would cross a thread, at the price of a wake-up. |
| A fixed number of trunks, by the partition's id | Needs no agreement, but a busy partition shares its worker. |
| The chain decides which partitions are busy | Replicas that lag or restart still differ, so it needs a fallback anyway. |
| **Four fixed trunks, and a busy partition's own trunk wherever both ends have one** | Chosen. Each process decides alone, by CPU time, and frames cross a thread only while the two ends differ. |

A tag is the id without its zeros. A hash of eight bytes was the first idea, but it is longer, and a partner could search for a collision. Aliases for each link would need state, and a frame for each peer.

A peer's share of CPU is counted for a whole worker, or it would have a quarter in each of hundreds of partitions. A break goes only to the partitions that have exchanged frames with that peer
since the last, or each failed dial would wake them all.

## One sync

| Option | Verdict |
|---|---|
| `syncfs` | It waits for every other process's writes. |
| Syncing all logs in parallel | It saves no IO, and a new log still needs about eight syncs before its first vote. |
| One log for a worker | Damage, pruning, backups and old directories would all change. |
| **A journal of copies of frames, which a start puts back at their positions** | Chosen. The logs' format stays, and a crash in the redo is harmless. |

A journal that was damaged between a crash and the next start at first didn't say whose votes it had, so all shared partitions counted as lost. One bad bit on each of
a third of the validators would then have needed a recovery of every partition, where separate logs needed none.

| Option | Verdict |
|---|---|
| Each record twice | Twice the bytes, and both copies share a page. |
| Each log notes in its own files that it relies on the journal | A second sync before the first vote of every partition that wakes. |
| **Each job ends with a table of where the logs end** | Chosen. It costs 16 bytes for each partition that has been active in the last 5 s. A log that is shorter after the redo gets a gap of its own, so all rules on damage stay as they were. |

If no table follows the damage, as when the newest file is gone, that worker's quarter of the shared partitions counts as lost.

The first version redid a journal before it checked whose folder it wrote to. A start on somebody else's folder was refused as before, but had by then written to that folder and removed the journal, so
the right folder lacked its last votes. An existing test of foreign folders found that.

## When a partition moves

It first moved at 5% of a core. `holiday`'s replicas hover around that, so some moved and others didn't, and frames between those crossed a thread. Those that stayed wrote each block twice.
Now it moves only from a worker that is half busy, and a log that is alone skips the journal.

I expected that to explain why `benchmarks/measure --seconds 15` had become slower than in 0.3.0, but the runs don't show it. They took turns on 32 cores, of which each used 26 to 30, and the host took up to 10%.

| | p50/p99, ms | Joint blocks | Base blocks |
|---|---|---|---|
| Before workers | 2,230/11,862, 2,273/10,338, 556/952 | 117, 122, 294 | 491, 389, 401 |
| **Moving only from a crowded worker** | 873/1,925, 2,120/none, 1,453/none | 173, 134, 127 | 414, 400, 444 |
| A worker for every listed partition | 2,505/none, 1,885/none, 1,606/2,634 | 131, 150, 103 | 374, 424, 470 |

There is no p99 where over 1% were turned away. On a full machine the shared partitions slow down and the base chains don't, though they have far fewer bookings.

## Readiness

A lag in one partition made a whole gateway unready. When all gateways shared it, a load balancer stopped the other partitions too. Exceptions for outages grew from that, and then a protocol by which
gateways asked who could relieve them. With a thousand partitions one nearly always lags. So now only that partition answers `behind`, and the exceptions and the protocol are gone.
The price is that a load balancer no longer steers around one lagging partition, so clients need several URLs.

## Memory at rest

In `benchmarks/idle --partitions 300 --ledgers 10`, a validator's heap had 398 kB for each partition. Empty indexes were 76 kB of that, the marks of recent blocks 34, and the rest was spread thinly.
Keeping a small index in one shard took the process from 182 to 152 MB. Much less would need a dormant replica to be unloaded.
Not handing off dormant opened partitions took a stop from 1.2 to 0.2 s, and the blocks of a restart from 918 to 603. These are single runs of a development build.

## What is left

- `/v1/status` has 1 kB for each partition, and it and a scrape visit them all.
- No test covers a move from a crowded worker, a busy partition's return to its common worker, the expiry of parked frames, `dial_ahead`, `Birth::Unvoted`, or evidence from a killed validator's journal.
- A common worker still waits in place for handover files and cold reads, and journals are redone one store after another.
- Any peer that names a running partition is answered, and so learns that it runs.
