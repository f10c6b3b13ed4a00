# Letting retired pools go

## Problem

A retirement made its pool in every partition, in case units were on their way there, and no pool was ever removed. Five million retired pools raised a
validator from 868 to 2,098 MB for good. The pass over old records took a whole chunk in each block, never reached a quiet partition's last chunk, and freed no disk
until enough work brought two snapshots. Retiring one date listed every pool, which took 16 s among five million.

## Pools

| Need | Chosen | Instead of | Why |
|---|---|---|---|
| Numbers | Never used again. A pruned page of 128 points at one shared blank page. | Reusing or renumbering | Records, batches in flight and mirrors all hold numbers. What stays is under a byte a pool. |
| Knowing that no record needs a pool | The daily pass notes the pages that surviving records hold units of. | A count for each pool, or one watermark | A count is a write for each booking. One booking with an undated pool would hold a watermark back for ever. |
| Undo | A block only marks a page. Its memory goes when the block reaches the root. | Keeping the page for undo | A replica that catches up can execute the pruning while its reads are still at the retirement. |
| Units that arrive late | A fence through every channel | Waiting a week, or tombstones in every partition | A channel can be stuck for longer than any wait. Tombstones in a shared partition let a partner fill the disk. |
| Tombstones | A tree of sorted nodes of 1 MB, on the disk | A filter in memory, or hashed buckets | A filter grows by 30 MB a year at 15 million pools. Buckets would all be rewritten each day. |

A shared partition prunes only on the findings of a settled block. A merge brings back the bookings that a voided block pruned, but not the side's pools.

With 500,000 pools, a restarted validator had 196 MB while they were on sale. Nine days after their retirement it had 124 MB, where the old rules only grew.

Between retirement and pruning, a pool's time of retirement was kept beside it, shared with those of its 64 neighbours that had the same. That is half a byte if stock comes by date, and 16 bytes if it
comes hotel by hotel. The time now replaces half of the digest, and a lookup that meets a retired pool hashes its name. Ten bytes of digest with no hashing would have let an
operator make two pools that only some replicas confuse.

I first measured 352 to 361 MB for a million retired pools against 268 to 371 on sale, and blamed the replay. But equal validators differ by 100 MB in what
mimalloc has yet to give back. With jemalloc set to give everything back at once, and a million pools stocked hotel by hotel and retired date by date, four validators had:

| MiB | On sale | Retired |
|---|--:|--:|
| Running | 185 to 186 | 185 to 188 |
| Restarted | 160 to 161 | 164 |

The 4 MB are as much as the keys of the `retire` operations take, which list their pools like those of any operation. A snapshot has 8 more bytes for a retired pool, since its format is fixed.

## The pass

One block's time, with one booking in it, over 60,000 records in memory, on a loaded machine:

| | Nothing to prune | Everything to prune |
|---|--:|--:|
| A chunk in each block (the old rules, in this build) | 1.7 ms | 9.3 ms, at most 9.7 |
| 256 records, at most every 50 ms | 0.06 ms | 0.47 ms, at most 1.7 |

So the pass takes about 1% of a busy partition's thread, and 100 million records take five and a half hours.

On a network, `benchmarks/pruning` gave these medians of six runs, on two otherwise idle machines of 8 cores:

| p99, ms | No pass | Keeps all | Prunes all |
|---|--:|--:|--:|
| The steps above | 30.1 | 30.4 | 34.2 (+14%) |
| With the next two changes | 27.4 | 26.9 | 29.7 (+8%) |

The second machine grew slower through its runs. Round by round, pruning all cost it 4, 10, 12, 15 and 31%, and in the sixth the run without a pass had 281 ms. The changes were not measured apart.

- A leader made an empty block whenever a step was due, even between two bookings, and an empty block takes 2,048 records. It now waits for a quiet second.
- A step went through all of a chunk's 8,192 slots three times, which was 40% of it in a profile. It now copies untouched groups whole, and notes which slots it emptied.
- Later, a booking with no other record under its key was spared two lookups, which the same profile puts at a third of a step.

## One date

The gateway now scans the names in the order of their numbers, which reads memory in sequence. An index of name parts would follow the matches, and would cost
memory for every pool. Retiring 41,100 of 15 million took 0.59 to 0.69 s in four runs, and 10,000 took 0.3 s among both 100,000 and 2 million.

## What went wrong

- Closing a quiet chunk and pruning it in one block failed 18 of 200 simulator seeds: a mirror prunes before it appends. The closing now has a block to itself.
- Replaying an undone block gave a chunk that block's time, which is wrong for one that is closed with the time of its last record.
- The snapshot after pruning was written on base chains and not in shared partitions, where it waits for a block that settles it. My first such block came
  after 500 ms, and a leader settles only every 800. A restart then replayed the pruning from the old snapshot, and had 221 to 324 MB.
