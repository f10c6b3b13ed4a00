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

## What is left

- Readiness for each partition, and deleting the protocol between fellow gateways. Neither is begun.
- Metrics, the status, alerts and the dashboard still have series and rows for every partition, and a scrape wakes them all. Only those of links, syncs, snapshots and the scrub are totals.
- A benchmark of 1,275 idle partitions.
- No test covers a busy partition's return to its common worker, the expiry of parked frames, `dial_ahead`, `Birth::Unvoted`, or evidence from a killed validator's journal.
- A common worker still waits in place for handover files and cold reads, and journals are redone one store after another.
- Any peer that names a running partition is answered, and so learns that it runs.
