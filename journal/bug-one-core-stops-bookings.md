# A starved network commits nothing (still open)

**Found** by a model that tested release 0.2.0.

**How it shows.** 24 validators and five gateways, with seven partitions, are pinned to one core. Most partitions then commit nothing for 45 s. They recover when the CPU returns.

**Cause, as far as it is known.** Each partition's thread is always runnable and gets about 6 ms a second. In one profile, over a quarter of that went into the arithmetic of signatures and a third into the
kernel. A thread is late for every turn, but never for long, so its own stalls raise the margin far less than its backlog would call for. Live leaders are replaced, and the
timeout votes add to the load.

**What was tried.** These are runs of `known-issues/scripts/one-core-stops-bookings`, on a machine whose load was over 100 from other work, so they are noisy.

| Program | Partitions of 7 that waited over 30 s | Times that one validator took a leader for silent |
|---|---|---|
| With [the margin for common stalls](bug-slow-block-never-commits.md) | 7, 3, 6, 5, 7 | 14, 54, 61, 55, 6 |
| That, and eight late turns in a row count as one stall | 7, 7 | 25, 24 |

The second was dropped. With it one partition changed its leader only once and still committed nothing, so patience alone is probably not enough. The next thing to try is to slow
what is periodic, such as ticks, heartbeats and repeated timeout votes, along with the margin.
