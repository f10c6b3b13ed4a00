# Fragmented pools

**The problem.** A pool's free units were a sorted list of runs. That is ideal while units sell from the bottom, but a pool can
have 32,768 runs, and `same_units` intersected whole lists before it took the lowest few. One booking within every limit, on 31
pools of alternate units, stalled its partition for 39 s. A thousand ordinary ones on large, half-sold pools took 9 to 19 s, against
0.1 s without `same_units`. Taking a unit from the bottom of such a list also moved up to 128 KB.

| Option | Why or why not |
|---|---|
| Walk the lists together, and stop at the first few common units | Cures the ordinary case. Pools that share no unit still cost a step for each run, and the largest booking names 7,936 pools: about 260 million steps. Not built. |
| A bitmap for every pool that has more than three runs | Four runs could then take 8 KiB, and the bound on a side's memory counts 16 bytes a run. Not built. |
| `roaring`, which the checker uses | One pool is exactly one of its containers, but a side's size counts runs, and it can't give their number after each change without a pass. Not built. |
| **A bitmap from 512 runs on**, where 8 KiB is what the side was charged already | Chosen. The count of runs is kept up from the words that a change touches. |

Sets are intersected 64 words at a time, lists too, and the search ends as soon as it has enough units. The form of a set has no
effect on the state, so this needed no new rules.

**The gain.** The booking that took 39 s is answered in under 0.05 s through a running network. A leg of 32 options on 31 such
pools, of which only the last unit is common, takes 1.7 ms to parse, sign and execute. That is at most 1.7 µs a pool, and it is
charged 1 µs.

A read still turns a set into runs, so a page of a search ends after 262,144 of those.
