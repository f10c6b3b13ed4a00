# The write-ahead log

## Problem

A validator syncs before each vote, so a sync lies twice on every bundle's path. On a localnet about 400 busy logs share
one virtual ext4 disk, and would like 20,000 syncs and 250 MB a second in all. Another 280 logs are nearly idle.

## Options

A throwaway C program ran 400 threads, each with its own file, each writing and syncing 150 times at a fixed pace. The
machine had 32 cores and was compiling at the same time, so the runs are noisy. "Direct" is `O_DIRECT | O_SYNC` (rustix 1.1.7's `DSYNC` is the stronger `O_SYNC`), with
the last partial page written again. The others use `pwrite` and `fdatasync`. Times are for one write and its sync.

12,500 bytes every 20 ms, which asks for 20,000 syncs/s; two runs:

| | syncs/s | p50, ms | p99, ms | CPU for each, µs |
|---|--:|--:|--:|--:|
| append | 9,660 / 11,074 | 28.0 / 26.4 | 117 / 102 | 735 / 511 |
| `fallocate` | 12,437 / 14,467 | 29.4 / 24.0 | 62 / 66 | 495 / 269 |
| written before (zeroed or recycled) | 14,271 / 18,417 | 27.5 / 20.8 | 43 / 37 | 531 / 277 |
| append, direct | 11,943 / 12,878 | 30.2 / 28.2 | 102 / 91 | 487 / 441 |
| `fallocate`, direct | 18,963 / 19,853 | 19.1 / 17.0 | 40 / 34 | 262 / 230 |
| zeroing 256 KiB ahead, direct (one run) | 19,575 | 16.5 | 77 | 271 |
| written before, direct | 19,892 / 19,927 | 1.7 / 17.3 | 23 / 53 | 146 / 293 |

6,000 bytes every 40 ms, 10,000 syncs/s, which every option sustained; one run:

| | p50, ms | p99, ms | CPU for each, µs |
|---|--:|--:|--:|
| append | 2.9 | 78 | 417 |
| `fallocate` | 1.1 | 51 | 238 |
| written before | 0.64 | 11 | 190 |
| append, direct | 1.0 | 3.1 | 194 |
| `fallocate`, direct | 0.71 | 4.7 | 149 |
| zeroing ahead, direct | 0.64 | 91 | 160 |
| written before, direct | 0.56 | 1.2 | 133 |

## Choice

Direct writes into segments that are `fallocate`d when new and recycled once dropped: the two best rows. Zeroing ahead
writes every byte twice, and gained nothing over `fallocate`. A file system without direct IO gets `fdatasync`.

20,000 syncs/s is the edge of this disk whatever the method: the median goes from under 1 ms to 17 ms. A sync also costs
130 to 290 µs of CPU, so 20,000 of them take three to six cores. The driver should sync only when a vote is waiting.

A second look, on an idle machine, counted the disk's requests too: 300 logs, 10,000 syncs/s, 20,000 and 600 bytes in turn. CPU is
the whole kernel's.

| All direct | p50, ms | p99, ms | CPU for each, µs | Requests for each |
|---|--:|--:|--:|--:|
| `fallocate` (as it is) | 0.69 / 0.74 | 3.0 / 3.0 | 111 / 119 | 2.8 |
| written before | 0.83 / 0.68 | 2.5 / 2.5 | 144 / 128 | 2.7 |
| zeroing 128 KiB ahead in the same write | 0.98 / 0.88 | 33 / 39 | 154 / 164 | 2.5 |
| whole sectors in place of whole pages (one run) | 0.90 | 3.6 | 138 | 2.8 |
| no sync at all, for comparison (one run) | 0.16 | 0.4 | 61 | 1.0 |

Nothing safe was cheaper. Half of the cost is the write itself. The rest is the flush and, probably because this ext4 has no journal,
a write of the inode for each new modification time. What is left is to sync less often.

A log has no file until its first record. Its segments start at 32 KiB and grow fourfold to 8 MiB.

## One log for several partitions

A validator syncs for about three busy partitions, so they might share one log and its syncs. `experiments/shared-log` does that
with the real store: 45 validators on one disk, each partition syncing every 8 to 24 ms. Three runs each of 4 s, in turn, on a busy machine.
Waits are in ms.

| | Syncs for each vote | Wait, p50 | p90 | CPU for each vote, µs |
|---|--:|--:|--:|--:|
| A log for each partition (as it is) | 1.00 | 0.55, 0.58, 0.79 | 1.02, 0.96, 1.39 | 129, 146, 156 |
| One log | 0.99 to 1.00 | 0.50, 0.57, 0.70 | 0.87, 1.66, 1.30 | 126, 131, 145 |
| One log, and a vote waits 2 ms for company | 0.77 | 2.66, 2.64, 2.52 | 3.06, 3.18, 2.79 | 132, 144, 130 |

Partitions vote at their own times, and a sync is over in half a millisecond, so two almost never meet. Making them meet costs 2 ms on every
bundle's path to save a quarter of the syncs, and the extra sleep takes back the CPU. With six validators it was the same. It isn't built.
It might pay on a disk whose syncs take several milliseconds, which wasn't tried.

## Torn or damaged

Each frame says how far its segment was synced before it was written, and each header where the segment before it ended.
An unreadable stretch below such a mark is damage. One above all marks is a torn tail. Every start begins a new segment,
so the remains of a torn write can't come back to life between newer frames. Frame checksums are salted for each segment,
because a recycled file still holds bytes that clients chose.

Damage to the very last write before a crash can't be told from a torn tail, nor can the loss of whole last segments.
Both are a rollback, which consensus detects if a peer can show a later vote. A clean stop writes one more frame, so then
every record is covered.

Each write repeats the used part of the last page, as the kernel does for a buffered append. That assumes that a power
loss leaves each sector either old or new.

## Replaying

After a power loss, five processes on two cores took up to 22 s to replay short logs. In a profile of such a log (30 s of 1,000
bookings/s beside the clients of `chimera faults`, on `small`), the pairings of imports were 51%, the batches' signatures 20%, the
rest of execution 17%, and reading 7%. Without moves, the batches' signatures were 39%.

A block is logged only once it is found valid, so replay now verifies neither. But a valid block can hold an import whose proof
is bad, which has no effect. Channel heads therefore count such imports. If the trusting execution doesn't give the logged header,
the block is executed again with every check. The time for all seven partitions fell from 1.78, 1.70 and 1.73 s to 0.47, 0.51 and
0.43 s, in alternating runs. The format changed, so each build had its own log of the same load: 34 and 32 MB.
