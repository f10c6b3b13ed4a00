# A partition that was closed to the account spoiled `search --same-units`

**Found** by a model, in [the command's new count](same-units-counts-one-partition.md).

| How it showed | Cause | Fix |
|---|---|---|
| Just after a third ledger had removed the account, the command waited for its whole timeout and failed. No release had this. | It read every partition that `elsewhere` had named, and one of them would never answer again. | It reads the other partitions locally, as `elsewhere` does. While it waits, it searches again each second, and starts over if a partition is no longer named. |
| It said 0 beside ten rooms on the base chain. 0.4.0 had this too. | A gateway gave up all of `elsewhere` at a closed partition of the genesis, although it passed over an opened one. | It passes over both. |

**What was not chosen** (reasoned, not built). A short limit on the reads would make a slow gateway give too low a count.

**Cost.** A count that takes over a second makes a further search each second.

**Tests.** Two in `chimera/tests/openings/searches.rs`. A first form of one just searched after the removal, and passed without the fix, as the tester's script then did in three runs of three. A relay now puts the removal between the command's search and its reads.
