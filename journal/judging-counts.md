# Importing and judging suppliers' counts

## The problem

A [count](../docs/capacity.md) changes a pool's units with no trace in any outcome or feed, and binds several partitions from some time between its request and its answer. Every judge had assumed that a pool's numbers are fixed. And a hotel sends a year of counts as one file, which should take under two seconds.

## The file

| Option | Why it was or wasn't chosen |
|---|---|
| A bare number in the column `units` | `200` is an error there on purpose, since it could be a unit or a count. |
| A version from the file's time, or from a flag | Copying an old file would make it the newest. A column travels with the rows. |
| Keys that are digests of the rows, as for stock | Counts of 5, 3 and 5 under one version would repeat the first key, and change nothing. The version already makes a repeat safe, so each run has new keys. |
| **The columns `capacity` and `version`** | Rows with the same two go in one operation. One read of the pools beforehand finds late rows, so that those change no rules either. |

`benchmarks/counts` imports 3,285 pools on the `small` network with wide-area delays, while 32 clients book stays. These are seconds for the whole command, with the `quick` profile, on a machine that others kept at a load of 140 to 210. The last column had only eight of those busy cores, for the network, the clients and the command.

| File | All 32 cores | Eight cores |
|---|--:|--:|
| New pools, before any sales | 0.67 | 0.79 |
| Counts of 0 to 10, many below what is booked | 0.40, 0.42, 0.43 | 0.52, 1.77, 1.30 |
| Counts of 20 to 60 | 0.45, 0.46, 0.45 | 1.44, 2.93, 2.53 |
| A version for each row, and so 3,285 operations | 0.49, 0.50, 0.50 | 2.61, 3.10, 2.32 |

Of 65 other ways to save or spoil a sample, none was misread. 30 gave the same counts, one was the header alone, and the rest got errors that name the row or the column.

## The judges

**The checker** can't order two partitions' sales. But of the units that are held at one time, the last to be sold has met all the others. So it takes each sale with those that surely came before it, and with the concurrent ones whose counts were no higher. That finds two partitions which each sell the last unit, where a check of earlier sales alone doesn't. A refusal is judged by how many units the lowest count leaves, since their numbers come and go.

**The simulator** asks a validator what a block has stocked and withdrawn, but isn't told at which operation. At first the books entered a withdrawal as soon as its units were free. In 2 of 248 seeds a later count or the block's end had made it, after a sale and a release in between. They now enter one early only if the pool is over its count. Two older checks wanted no unit `pending` at a settled height, and now allow that for the free units of a pool that owes some.

**The record** replays the feeds by their blocks' times, and then sells each pool out, before and after a recovery. It found that `stock import --restock` failed on a recovery's list if a pool's count left no room, so the manual's steps ended in an error. Such rows are now left out, and counted in the summary.
