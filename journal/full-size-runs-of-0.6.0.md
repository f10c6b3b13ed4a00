# Full-size runs of 0.6.0

## Questions

One machine can't answer these. It holds twelve ledgers at most, and a killed process there keeps its unsynced writes.

1. [An earlier overload](convoys-on-machines.md#the-first-convoys) of 24 ledgers left pools short a minute later, and five more histories failed unread. Twelve ledgers didn't repeat that. Are units lost? How long does the network stay degraded, and why?
2. Does every certified booking survive power cuts under load: of validators' machines, of a gateway's, and of all at once?
3. Is `tessera` slower or dearer than under 0.5.0 at 25,000 a second, and does it carry 100,000?
4. What do 64 ledgers and 400 validators carry promptly, and what fills first?
5. On the release's last build, what rate do 24 ledgers keep up for five minutes, and where does the time go? What do four faults cost at two thirds of that, and an overload of twice as much? Do the answers to 2 and 3 hold after the last fixes?

The smallest cluster that answers them is the reference layout: 30 machines of eight cores. The power cuts need one small machine more, for a client that keeps its record. One set of machines serves the first four questions, for about an hour, and another the last, for half an hour. A third set of 30 runs `tessera` on the last build meanwhile, for a quarter of an hour, since the two would not fit one after the other before the release.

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

The third run was repeated on a new network with the waits of 1c0359c4, without link-time optimization. Calls for other leaders fell from 1,100 to 1,600 a second to 700 to 1,050, and the stall began to lift about 60 s after the overload.
But the steady load still committed only 122 of 300 a second. 529 pools were short at 61 s, and again all were whole a minute after the last load.

## Power cuts

This check was made by a model that wrote none of the code. It used the network of those overloads, on which most of the 1,100 combinations had been booked. A power cut drops what wasn't synced, and each machine came back after 4 or 5 s.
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
| Keys, Errors, Refusals, Moves, Feeds, Statements, Accounts, Closures and rules | The history of `chimera faults`, which works on the base chains only. The other has some refusals and repeated keys. |
| Restarts | Only that no answer of a restarted gateway was stale. Validators weren't read directly, and no disk was lost. |
| P5 to P8, Overlap, Changes of suppliers, Counts, Retired pools, Authority | Not judged |

## `tessera`, in turn with 0.5.0

Each line had a new network, a warming load of 8 s, and a pause of about 20 s before each measured load. Every history passed, but one of 0.5.0's thirty was deleted before its check had ended.

| Build | 25,000 a second for 20 s | Cores | 100,000 for 15 s | Turned away, of 1.5 million | Cores |
|---|--:|--:|--:|--:|--:|
| 7ff1fc9e | 302 / 1,052 | 53 | 379 / none | 110,169 | 77 |
| 0.5.0 | 248 / 360 | 62 | 337 / none | 21,404 | 81 |
| 7ff1fc9e | 279 / 489 | 54 | 396 / none | 105,834 | 76 |
| 0.5.0 | 258 / 355 | 63 | 474 / none | 111,653 | 78 |
| 7ff1fc9e | 294 / 519 | 54 | 376 / none | 80,085 | 77 |
| 0.5.0 | 246 / 329 | 62 | 376 / 934 | 0 | 82 |

**That build was 14% cheaper, and slower.** After ten calm seconds a busy partition returns to the convoys, and each load's start elects a leader of its own again. That took the next term, and two terms in six are led from outside the best region.
So all three runs at 25,000 were led from us-west for their first ten seconds, and then changed leaders under load. 9f12dd4f has that election choose the best region.

A fourth pair ran for longer. At 100,000 for 35 s, with no histories, 7ff1fc9e turned away 608,478 and 0.5.0 395,190, all at one gateway whose host took 46% of it. At 25,000 for 45 s, 0.5.0 had 255 / 688, and the other run is void, since three generators hadn't stocked in time.

One validator of 0.5.0, of 580 that were started, died of SIGSEGV in its first second, and left no core. 2,444 starts of 7ff1fc9e with cores switched on didn't repeat it, so the cause is unknown.

## 64 ledgers

64x400 ran on the same 30 machines, with 16 validators on each, after a minute of warming at 30 and 80 a second. The histories of the first three rows passed, with no wait for pulled units. The last recorded none.

| Bundles a second | For, s | Turned away | Popular | Rare | First-used | Cores |
|--:|--:|--:|--:|--:|--:|--:|
| 100 | 35 | 0 | 295 / 657 | 517 / 728 | 508 / 1,064 | 40 |
| 150 | 25 | 0 | 290 / 770 | 519 / 1,120 | 546 / 1,427 | 59 |
| 250 | 25 | 0 | 419 / 845 | 687 / 1,085 | 692 / 1,696 | 70 |
| 400 | 20 | 0 | 430 / 998 | 717 / 1,289 | 696 / 1,505 | 79 |

They ran in the order 150, 250, 100 and 400, and a rate that is higher than any before opens new partitions. 0.5.0 couldn't carry 100 a second here. But **no rate met the target's p99 of 400 and 600 ms**, let alone at 5,000 a second, and none was run for five minutes.
At 400 the medians rose from second to second, so that rate probably wouldn't last.

More machines weren't added. The largest captain's worker ran for 56% of the time and waited for a core for 19%, so a machine of its own could gain a third at most.

### In full: 64x400 at 400 a second

At the least prices of `models/convoy_costs.py`, this takes 16 cores and waits 235 / 297, or 410 / 473 with a pull.

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 400 | 395 | 0 | 456 | 1,205 | 211 / 266 |
| `first-used` | 66 | 66 | 0 | 696 | 1,505 | 360 / 414 |
| `popular` | 321 | 317 | 0 | 430 | 998 | 211 / 266 |
| `rare` | 13 | 13 | 0 | 717 | 1,289 | 360 / 414 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 6,414 | 1.7 | 0.25 | 3.5 | 28 | 0.23, 0.76, 0.76 (m27) |
| Or admitted and pulled | 1,586 | 182 | 172 | 280 | 499 | 174, 244, 244 (m29) |
| Batch sent | 8,000 | 0.027 | 0.13 | 0.23 | 0.25 | 0.13, 0.13, 0.13 (m27) |
| Back in a block | 8,000 | 458 | 439 | 634 | 1,073 | 435, 474, 474 (m29) |
| - the leader's queue | 19,611 | 56 | 47 | 113 | 254 | 34, 52, 52 (m1) |
| - block built and sent | 13,959 | 4.9 | 3.5 | 11 | 26 | 0.84, 5, 5 (m1) |
| - taken up by a validator | 492,556 | 112 | 88 | 165 | 447 | 81, 152, 208 (m12) |
| - executed, and 1b signed | 492,556 | 11 | 4.9 | 21 | 90 | 5.2, 10, 24 (m12) |
| - taken up by a gateway, since it was begun | 19,183 | 66 | 48 | 185 | 227 | 50, 185, 185 (m29) |
| - checked there | 19,183 | 1.5 | 0.23 | 0.41 | 1.6 | 0.21, 0.3, 0.3 (m27) |
| Decided and verified at the gateway | 8,000 | 7 | 0.13 | 0.24 | 172 | 0.13, 0.13, 0.13 (m27) |
| - 1b synced | 502,539 | 9.2 | 3 | 17 | 108 | 2.6, 13, 53 (m12) |
| - polka, and 2a signed | 495,924 | 119 | 112 | 166 | 293 | 125, 150, 154 (m1) |
| - 2a synced | 495,129 | 8 | 2.4 | 17 | 85 | 2.1, 12, 43 (m12) |
| Answered | 8,000 | 0.33 | 0.16 | 0.89 | 3.5 | 0.16, 0.21, 0.21 (m27) |
| The client: sending, retries and verifying |  | 5.8 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 27 | 27, 31, 33 (m20) | 19 | 19, 21, 21 (m27) |
| In the kernel, % | 9 | 8.8, 12, 12 (m13) | 4.5 | 4.6, 6.4, 6.4 (m27) |
| Other programs, mostly the tunnel, % | 15 | 16, 19, 20 (m21) | 8.2 | 8.2, 8.8, 8.8 (m29) |
| Waiting for the disk, % | 5.5 | 5.4, 6.5, 6.9 (m6) | 2.3 | 2.2, 3.3, 3.3 (m27) |
| Idle, % | 31 | 33, 45, 53 (m7) | 57 | 58, 68, 68 (m28) |
| Taken by the host, % | 13 | 6.1, 38, 51 (m12) | 8.8 | 8.1, 22, 22 (m27) |
| Threads waiting for a core | 5.4 | 3.9, 11, 22 (m12) | 0.92 | 0.69, 2, 2 (m27) |
| The busiest thread, % of a core | 33 | 32, 41, 56 (m1) | 40 | 39, 44, 44 (m27) |
| Sent, Mbit/s | 61 | 55, 86, 128 (m1) | 11 | 10, 11, 11 (m26) |
| Sent, packets a ms | 20 | 19, 23, 29 (m1) | 7.5 | 7.5, 7.8, 7.8 (m25) |
| Packets dropped for want of room, a second | 3.1 | 0, 0, 77 (m2) | 0 | 0, 0, 0 (m29) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 80,041 | 200 | validators 88%, gateways 10%, generators 1.6% |
| Blocks | 747 | 1.9 | joint batch 63%, base batch 22%, joint empty 5.8%, joint import 5.7%, base import 2.4%, base empty 0.67% |
| Messages | 212,341 | 531 | shares 29%, vote 9.4%, answer 8.4%, ask 8%, heartbeat 6%, sums 5.5% |
| Signatures | 82,848 | 207 | ed25519_checked 51%, bls_checked 24%, bls_signed 23%, ed25519_signed 2.3% |
| Syncs | 23,003 | 58 |  |
| Messages' kB | 110,539 | 276 |  |

- **The slowest.** The 80 bookings that waited over 1,205 ms or got no answer came from eu-west 31%, us-west 22%, ap-northeast 20%, eu-central 14%. They were first-used 84%, popular 10%, rare 6.2%. They were due in second 17 30%, second 18 26%, second 19 12%, second 12 7.5%.
- **Validators** used 71 cores. Half, 90% and the last used 0.086, 0.5, 1 (s01-07). The busiest thread was `worker` of s01-07, which ran for 56% of the time, and waited for a core for 19%.
- **Gateways** used 8.1 cores. Half, 90% and the last used 1.6, 1.9, 1.9 (gateway-us-west-8400). The busiest thread was `worker` of gateway-us-west-8400, which ran for 44% of the time, and waited for a core for 12%.
- **Calls for another leader:** the leader hands off 217, the leader is silent 9, an entry is ignored 3.
- **Machines:** 30 recorded. 5 of 5 generators reported.
- **Histories:** not checked.

## The last build: `tessera`

From here on the build is 8d17e361. These runs were on the third set of machines, each on a new network and with no warming. Every history at 25,000 passed, and none was recorded at 100,000.

| Build | 25,000 a second for 60 s | Cores | Hosts took, % |
|---|--:|--:|--:|
| 8d17e361 | 262 / 364 | 57 | 8 |
| 0.5.0 | 253 / 342 | 64 | 8 |
| 8d17e361 | 256 / 362 | 65 | 9 |
| 0.5.0 | 263 / 373 | 63 | 11 |
| 8d17e361 | 250 / 430 | 57 | 6 |
| 0.5.0 | 261 / 371 | 62 | 8 |

One more run of 0.5.0, on the second set, had 242 / 308 with 3% taken.

**At 25,000 the two are now level**, but for the first second, which has the election and a p99 of about 580. In the first run `air+hotel` made 1,662 blocks where `hotel+rail` made 4,480, and its bookings waited 280 ms at the median for the other's 248.
So its leader paced itself, and the wait was in the leader's queue. In the second run it made 4,208, and the medians were equal. Why it paced itself wasn't traced.

**At 100,000 for 20 s it is still worse.** It turned away 168,557, most of them in the first six seconds, and had a median of 369. 0.5.0 turned none away in four regions, at 331 / 1,087. The fifth region's report was deleted by mistake.

## The last build: 24 ledgers

| Bundles a second | For | The network | Turned away | Popular | Rare | Cores |
|--:|--:|---|--:|--:|--:|--:|
| 350 | 25 s | after 12 s at 150 | 139 | | | |
| 250 | 18 s | after that | 0 | 302 / 426 | 522 / 661 | 46 |
| **300** | **5 min** | after that | **0** | **308 / 461** | **530 / 708** | 57 |
| 270 | 25 s | on the third set, after 12 s at 150 | 0 | 390 / 2,494 | 639 / 2,750 | 57 |
| 400 | 5 min | after that | 9,520 | 423 / none | 674 / none | 69 |

A first try at 300 is void, since its generators hadn't stocked in time. The third set of machines was added during the second.
At 400 there were short stalls after 40, 80 and 110 s, and one of a minute after 230 s. One validators' machine lost 45% of its CPU throughout, and in the run at 300 one lost 36%.

| Fault, at 200 a second | Before | From 3 s later | Unanswered | Target |
|---|--:|--:|--:|---|
| The largest captain, on a new network | 335 / 1,006 | 351 / 707 | 0 | met |
| The busiest host | 307 / 629 | 305 / 657 | 0 | met |
| The captains' region | 290 / 578 | 446 / 3,742, and 437 / 855 from 9 s later | 0 | missed |
| The largest ledger is dark for 18 s, for the others | 294 / 1,414 | 297 / 599, and 416 / 25,961 after its return | 0 | met until the return |
| The same, for its own bundles | | The last committed 59 s after its return. | 67 | missed |

The region's long tail is all at the gateway of that region, which had a p99 of 5,380 where the others had 786 to 866. Two earlier tries at the captain are void: in one the script killed the gateways too, and in the other two generators hadn't stocked in time.
The histories of both tables passed where they were recorded, which is for five minutes and for the faults. Their pools were read at once, so they don't show that pulled units came home.

### Twice the capacity, and a last power cut

The client that keeps its power offered 200 a second for 62 s, and five more generators added 400 a second for 15 s. Those recorded no history, and repeated nothing.
**That overload passed.** They had 18 of 6,000 turned away, at 484 / 2,753, and the client none. Its medians rose from about 400 to between 510 and 860 ms, and were back within 3 s of the end. So 600 a second can be carried for a while, although 400 doesn't last.

In second 56 all 30 machines lost power, for 5 s. The client gave up after 8 s this time, so no load held the network down, and its closing reads were all answered within a minute.
Its 1,355 open writes were repeated, and all 12,400 bookings and 19,302 pools were read back. **Nothing was lost or doubled**, and the history of 484,068 lines has no violation.

## What stands in the way

- **The largest captain's worker.** At 300 a second it ran for 50% of the time and waited for a core for 13%, averaged over changes of captain, while machines were half idle. At 600 it was full, with 67% and 24%.
- **A bundle still costs 1.9 blocks, 446 messages and 196 ms of CPU.** That is 59 cores where the least prices would take 10.4, for waits of 234 / 297, or 408 / 472 with a pull.
- **The slowest 1% are pulls from far regions**, and 58% of them are first uses.
- **A full worker turns into a storm of elections**, which a modest load keeps going. A large overload, a large ledger's return and a full power cut under lasting load all end in it.

### In full: 24x160 at 300 a second, for five minutes

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 300 | 300 | 0 | 328 | 675 | 211 / 266 |
| `first-used` | 11 | 11 | 0 | 547 | 1,073 | 360 / 414 |
| `popular` | 240 | 240 | 0 | 308 | 461 | 211 / 266 |
| `rare` | 50 | 50 | 0 | 530 | 708 | 360 / 414 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 71,862 | 0.8 | 0.29 | 1.8 | 7.3 | 0.29, 0.37, 0.37 (m27) |
| Or admitted and pulled | 18,138 | 148 | 145 | 231 | 338 | 138, 223, 223 (m29) |
| Batch sent | 90,000 | 0.033 | 0.13 | 0.23 | 0.25 | 0.13, 0.13, 0.13 (m27) |
| Back in a block | 90,000 | 311 | 317 | 407 | 506 | 308, 351, 351 (m29) |
| - the leader's queue | 226,459 | 44 | 35 | 88 | 180 | 9.7, 39, 41 (m3) |
| - block built and sent | 156,554 | 3.2 | 1.8 | 7.3 | 15 | 0.84, 1.9, 3.1 (m3) |
| - taken up by a validator | 5,089,949 | 49 | 46 | 87 | 112 | 47, 82, 93 (m22) |
| - executed, and 1b signed | 5,089,949 | 3.7 | 2.4 | 7.2 | 26 | 2.4, 3.3, 10 (m15) |
| - taken up by a gateway, since it was begun | 224,951 | 38 | 29 | 89 | 101 | 26, 89, 89 (m29) |
| - checked there | 224,951 | 0.34 | 0.31 | 0.49 | 0.98 | 0.3, 0.39, 0.39 (m27) |
| Decided and verified at the gateway | 90,000 | 10 | 0.14 | 0.25 | 158 | 0.14, 0.14, 0.14 (m26) |
| - 1b synced | 5,223,636 | 3.4 | 1.8 | 6.7 | 31 | 1.9, 2.5, 14 (m15) |
| - polka, and 2a signed | 5,209,188 | 82 | 76 | 117 | 159 | 68, 111, 114 (m1) |
| - 2a synced | 5,209,045 | 3.1 | 1.4 | 5.8 | 33 | 1.6, 2.1, 15 (m15) |
| Answered | 90,000 | 0.24 | 0.15 | 0.55 | 2.5 | 0.16, 0.17, 0.17 (m26) |
| The client: sending, retries and verifying |  | 4.8 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 20 | 19, 25, 29 (m0) | 18 | 17, 21, 21 (m27) |
| In the kernel, % | 5.7 | 5.6, 6.7, 10 (m15) | 3.4 | 3.2, 4, 4 (m25) |
| Other programs, mostly the tunnel, % | 12 | 12, 15, 16 (m0) | 7.1 | 6.8, 8.4, 8.4 (m27) |
| Waiting for the disk, % | 4.7 | 4.6, 5.7, 7.7 (m15) | 1.2 | 1.1, 1.5, 1.5 (m27) |
| Idle, % | 50 | 50, 63, 68 (m12) | 65 | 69, 71, 71 (m28) |
| Taken by the host, % | 7.6 | 5.3, 17, 36 (m15) | 5.3 | 3.2, 13, 13 (m25) |
| Threads waiting for a core | 1.3 | 1, 1.6, 6.9 (m15) | 0.41 | 0.39, 0.74, 0.74 (m26) |
| The busiest thread, % of a core | 31 | 30, 43, 50 (m0) | 38 | 37, 45, 45 (m27) |
| Sent, Mbit/s | 37 | 32, 65, 76 (m0) | 6.4 | 6.4, 6.8, 6.8 (m29) |
| Sent, packets a ms | 9.9 | 9.4, 14, 16 (m0) | 4.6 | 4.6, 4.8, 4.8 (m29) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (m9) | 0 | 0, 0, 0 (m29) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 58,855 | 196 | validators 86%, gateways 12%, generators 2.2% |
| Blocks | 560 | 1.9 | joint batch 60%, base batch 24%, joint import 7.1%, joint empty 6.1%, base import 2.6%, base empty 0.68% |
| Messages | 133,873 | 446 | shares 34%, vote 13%, answer 9%, ask 8.8%, sums 6.1%, heartbeat 5% |
| Signatures | 55,015 | 183 | ed25519_checked 51%, bls_signed 28%, bls_checked 19%, ed25519_signed 2.5% |
| Syncs | 15,804 | 53 |  |
| Messages' kB | 66,450 | 221 |  |

- **The slowest.** The 895 bookings that waited over 675 ms or got no answer came from ap-northeast 41%, eu-central 21%, eu-west 13%, us-west 13%. They were first-used 58%, rare 38%, popular 3.8%. They were due in second 34 3.8%, second 223 3%, second 33 2.3%, second 37 1.9%.
- **Validators** used 50 cores. Half, 90% and the last used 0.24, 0.65, 1.4 (host-01). The busiest thread was `worker` of host-01, which ran for 50% of the time, and waited for a core for 13%.
- **Gateways** used 7.1 cores. Half, 90% and the last used 1.4, 1.7, 1.7 (gateway-us-west-8400). The busiest thread was `worker` of gateway-us-west-8400, which ran for 45% of the time, and waited for a core for 3%.
- **Calls for another leader:** the leader hands off 1,178, the leader is silent 8, an entry is ignored 6.
- **Machines:** 30 recorded. 5 of 5 generators reported.
- **Histories:** check ok; check ok; check ok; check ok; check ok.
