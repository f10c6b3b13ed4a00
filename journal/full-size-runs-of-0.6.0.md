# Full-size runs of 0.6.0

## Questions

One machine can't answer these. It holds twelve ledgers at most, and a killed process there keeps its unsynced writes.

1. [An earlier overload](convoys-on-machines.md#the-first-convoys) of 24 ledgers left pools short a minute later, and five more histories failed unread. Twelve ledgers didn't repeat that. Are units lost? How long does the network stay degraded, and why?
2. Does every certified booking survive power cuts under load: of validators' machines, of a gateway's, and of all at once?
3. Is `tessera` slower or dearer than under 0.5.0 at 25,000 a second, and does it carry 100,000?
4. What do 64 ledgers and 400 validators carry promptly, and what fills first?
5. On the release's last build, what rate do 24 ledgers keep up for five minutes, and where does the time go? What do four faults cost at two thirds of that, and an overload of twice as much?

The smallest cluster that answers them is the reference layout: 30 machines of eight cores. The power cuts need one small machine more, for a client that keeps its record. One set of machines serves the first four questions, for about an hour, and another the last, for half an hour.

## Method

`benchmarks/machines` ran release builds on the reference layout, with an MTU of 1,500, 0.1% loss and one marketplace. The machines are virtual AMD EPYC ones, whose traffic goes through a tunnel on their own cores.
On the first set, which ran 7ff1fc9e, hosts took back 8 to 17% of the CPU on average, and 30 to 64% of the worst machine in each run. That is more than ever before, and no machine was replaced, since it was mostly another one each time.

Waits are p50 / p99 in ms, and *none* means that over 1% got no answer. Generators gave up after 8 s unless it says otherwise. Each row is one run.

## The short pools were no loss

Three overloads came to one network of 24 ledgers. Each added a second set of generators for 15 s, which repeated nothing. Every pool was read 61 s after its load, and a separate script counted the units too.

| Steady load a second | Added | Committed of the added | The steady load was well again | Pools that were short |
|---|--:|--:|---|--:|
| 110, until 35 s after the overload, and then 10 | 3,000 | 751 | 55 s after the overload | 0 of 102,284 |
| 100, throughout* | 2,400 | 806 | 45 s after it | 0 of 64,436 |
| 300, until 90 s after it | 3,000 | 918 | Never. It committed 113 a second, and calls for other leaders ended 40 s after all load. | 199 of 80,692 |

\* Six of this run's fifteen generators hadn't stocked in the time allowed, and sent nothing. It was meant to have 200 and 3,000.

The third run repeats the old failure: all five histories broke `units_conserved`, 189 times in all, and nothing else. They lacked 369 units.
`benchmarks/reread` read the same pools again 40 s after the last load had ended, with no restart. **No unit was missing or doubled, and all five histories passed with both readings in them.**
So the units were on their way through stalled partitions. The checker allows that a minute, and it stays so, since a longer way is a failure worth hearing of.

The five unread failures of the older run didn't recur. The likely cause is that `benchmarks/machines` gave two loads on one machine the same file for their histories, which is mended.

### Why the network stays degraded

These are rates a second over all processes in the first run, whose overload lasted from second 15 to 30.

| Seconds | Calls for another leader | Mostly because | Messages | Mostly | Machines busy, % |
|---|--:|---|--:|---|--:|
| 0 to 10 | 8 | handoffs | 74,000 | shares of convoys | 21 |
| 10 to 20 | 63 | an entry is ignored | 212,000 | shares, and entries passed on to the captain | 39 |
| 20 to 30 | 1,102 | the leader is silent; nothing is decided | 522,000 | single votes, entries passed on, statuses | 61 |
| 40 to 50 | 1,261 | nothing is decided; the leader is silent; a partner has left the ballot | 472,000 | single votes, heartbeats, quorums, statuses, timeouts | 58 |
| 70 to 80 | 310 | partners may be back | 209,000 | shares, statuses | 36 |
| 90 to 100 | 1 | handoffs | 29,000 | shares | 11 |

The captain's worker fills, and so entries are passed on to it again. Then hundreds of partitions elect leaders of their own, and pay for each block as before convoys. That keeps every host's worker full: it ran for 55% of the time and waited for a core for 41%.
So the new terms fail too, and **a load that convoys carry with ease keeps the collapse going**. The worker's profile is flat, with 22% in the kernel and no function over 4%, so only fewer elections can help.

## Power cuts

This check was made by a model that wrote none of the code. It used the network of those overloads, with about 1,100 partitions. A power cut drops what wasn't synced, and each machine came back after 4 or 5 s.
A machine that kept its power ran two loads through all five gateways: `combinations` at 100 a second for 170 s, with a patience of 60 s, and `chimera faults --wide --rate 20`.

| Second | Lost power | The bundles' p99 in every other second of the next twenty, ms | Unanswered |
|--:|---|---|--:|
| 20 | The machine of the host with the most ledgers | 970 to 2,050 | 0 |
| 45 | A gateway's machine | 720 to 5,600 | 0 |
| 65 | All six machines of a region | 1,100 to 10,800 | 0 |
| 100 | All 30 | none, for the 70 s that the load lasted | 4,290 of 7,000 |

**Nothing certified was lost.** Afterwards every open write was repeated, and all 16,228 bookings were read back, of which 12,710 had been certified during the load. The history of 721,823 lines has no violation, nor has that of `chimera faults`, with 58,160.
At its first check it had 37: as after the overload, 38 pools were short 61 s after the last write. They were whole when read again 100 s later.

**But the full cut was a collapse like the overload's.** Every process was ready 15 to 25 s after its start. Yet with clients repeating what they had, the longest gap in a partition was 137 s, and hosts refused blocks that were over 5 s old by the time their worker came to them.

| [Promises](../docs/guarantees.md#promises) | Judged here by |
|---|---|
| P1, P2, P3, P4 | Both histories, and the reading back of every booking and pool |
| Bookings, Order, Certificates, Holds, Cancels, Pulls, Searches | Both histories. The clients verified every certificate. |
| Keys, Errors, Refusals, Moves, Feeds, Statements, Accounts, Closures and rules | The history of `chimera faults`, which works in the listed partitions only. The other has some refusals and repeated keys. |
| Restarts | Only that no answer of a restarted gateway was stale. Validators weren't read directly, and no disk was lost. |
| P5 to P8, Overlap, Changes of suppliers, Counts, Retired pools, Authority | Not judged |
