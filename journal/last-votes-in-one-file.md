# Shared partitions keep their last votes in one open file

**Problem.** Each partition had a file of last votes, and none stayed open, since a process may have thousands. So each vote cost an `openat`, a `pwrite64` and a `close`. A voter's block is to cost 110 µs, with two votes.

**Options.**

| | Calls for a vote | |
|---|--:|---|
| Keep each partition's file open | 1 | It needs a descriptor for each partition. |
| A log for each worker, with one write for all votes of a round | under 1 | Partitions move between workers, so records need an order across files. It must be compacted, with a sync on the worker, and every vote's bytes reach the disk. |
| A mapped file | 0 | It needs `unsafe`, and a failed disk is a signal. |
| **A slot for each partition, in one file** | 1 | Chosen. No worker owns it, so nothing changes when a partition moves or the workers become fewer. The kernel writes a page once for all the votes of half a minute. |

A base chain keeps its own file, in the released format, and now holds it open. A sync of the shared file then never holds it up.

**Measured** with `strace -f -y` on one validator of the small localnet, under `holiday` at 30 a second for 10 s.

| | Votes stored | Calls on these files | For each vote of a shared partition | Of a base chain |
|---|--:|--:|--:|--:|
| 0.5.0 | 432 | 1,296 | 3 | 3 |
| Now | 439 | 519 | 1.03 | 2 |

The process made 13,755 calls in all before, and 12,577 after. The machine was too busy to time them.

**What an open file loses.** Opening by name noticed a removed folder at the next vote, and ended the process. A write to an open file succeeds for ever. So a write first looks whether the path still leads to the file: each time on a base chain, and once a second for the shared one.

**The released files.** The plain way is to copy them all at the first start. But an upgrade can fail before it has raised the format. The older release then votes on, and the copies would hide those votes at the next attempt. So a released file counts until its partition's first vote has made a slot. The start after that syncs the slots, and removes the file.

A localnet of 0.5.0 was upgraded and restarted so, with no false alarm. A validator that was put on an old copy noticed that in all four of its partitions.

**What it costs.** Damage to a page takes one or two partitions' last votes, but the loss of the file takes those of all shared partitions. A validator that forgets votes after a lost disk syncs the whole file, and no longer one partition's.
