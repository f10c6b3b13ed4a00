# Pulling units between partitions

**Problem.** A hotel's rooms are split between partitions, so a guest can be refused while a room is free elsewhere. The data is a resort's
stays, from Antonio, de Almeida and Nunes, "Hotel booking demand datasets" (2019), in order of booking. Of those that begin before September
2027 in our shifted calendar, one partition refuses 47, and an equal split between trains and flights 264.

**Options.** Moving units ahead of demand [can't be made harmless](rebalancing.md#stays). A booking that commits in two partitions would tie
each to the other's partners. So the booking's gateway asks the source to move the units, and then books as usual. A pull is the source ledger's
own business and travels like any move, so it adds no new way to sell a unit, and a gateway that dies leaves only free units elsewhere.

**Which room.** Pulling alone was not enough, because two partitions that each take their lowest room leave gaps that no long stay fits.

| In a sequential model | Refused |
|---|--:|
| Pull the lowest room | 64 |
| Pull the highest room | 71 |
| Pull the tightest fit | 65 |
| Book and pull the room whose night before and after are taken | 46 |
| The same, looking 2, 4 and 7 nights each way | 45, 47 to 53, 45 to 54 |

One night each way was chosen. It gives up "the lowest unit" for shared pools. On the later stays, which were not used to choose, it refuses
160, where one partition refuses 133 and the split 1,975.

**What made the first version slow.** A booking that pulled took 594 to 684 ms at the median and 1.9 s at p99. When the destination's leader
was no validator of the hotel, nobody carried the import to it for 400 ms or more, so now the two nearest stand-ins do. About 11% of bookings were put off only
after a whole commit, and now leave their batch once it is executed. About 3% lost their pulled room to a local booking, which now leaves it alone.

## Figures

`benchmarks/pulls` ran a development build on seven validators with WAN delay, with its data in memory, on 32 shared cores at a load average of
150 to 270. Waits are p50 / p99 in milliseconds, and the checker passed every history. Stays came at 50 a second.

| | Refused | A room of its own side | A room of the other side |
|---|--:|--:|--:|
| Split, not shared | 257 | 209 / 298 | |
| Shared | 45 | 203 / 290 | 432 / 727 |
| | 47 | 200 / 289 | 494 / 977 |
| | 48 | 231 / 345 | 533 / 865 |
| | 45 | 252 / 525 | 697 / 1,506 |
| | 46 | 309 / 638 | 686 / 1,629 |
| Shared, later, at a load of 60 to 90 | 44, 48, 47 | 208 / 292, 197 / 284, 194 / 279 | 450 / 749, 421 / 718, 409 / 706 |
| A gateway is killed | 46, 46, 44 | 225 / 347, 238 / 431, 246 / 454 | 497 / 996, 558 / 1,013, 599 / 1,273 |
| The leader of `hotel+rail` is killed | 48, 46, 44 | 229 / 560, 223 / 384, 272 / 563 | 601 / 2,082, 570 / 1,495, 797 / 2,093 |
| The leader of `hotel` is killed | 44, 45, 41 | 256 / 692, 224 / 365, 282 / 698 | 730 / 1,692, 508 / 1,206, 751 / 2,006 |

Without faults, the p99 of a pull was 2.5 to 3.4 times an ordinary booking's, and over three times in one run of eight.

In a rush, 4,000 bundles a second came from both sides for 200 rooms of three nights. No room was sold twice.

| The rooms begin | Seconds until all were sold | Refusals sent before that | Refusals after it |
|---|--:|--:|--:|
| Half on each side | 0.37, 0.51, 0.35 | 419 / 715, 734 / 1,048, 388 / 634 | 321 / 901, 404 / 1,771, 298 / 818 |
| All on the base chain | 1.82, 2.19, 1.93 | 1,455 / 2,155, 2,222 / 3,275, 1,473 / 3,291 | 302 / 713, 431 / 1,133, 338 / 788 |
| Half on each side, at a load of 60 to 90 | 0.32, 0.38, 0.29 | 279 / 554, 319 / 695, 232 / 435 | 277 / 797, 225 / 600, 235 / 497 |
| All on the base chain, at that load | 1.59, 1.53, 1.47 | 1,394 / 2,339, 974 / 1,823, 1,110 / 1,919 | 365 / 796, 234 / 483, 311 / 562 |

No ordinary bookings were timed at that rate, so these don't show that the later refusals are as fast as those.

Executing an ordinary booking took a median of 3.27 µs before validators could serve pulls and 3.17 µs after, in 14 alternating runs of the
inventory's `measure` example. The least were 2.50 and 2.48 µs.

## Later measurements

[The timings](../docs/timings.md#shared-pools-caps-and-same_units) have ordinary bundles beside the rush, and the later refusals are as fast as those. At first both had a p99 of 530 to 710 ms.
That was the load generator's garbage collector, and without it they have 310 to 340.

A booking used to visit the other partitions of all its ledgers, and would wait 3 s for a silent one even if it named no shared pool of that ledger. It now visits only those that could help.
That was not timed by itself.

## A refusal that isn't the whole truth

A silent source is passed over after 3 s, and the refusal was a plain `sold_out`.

| Option | Against |
|---|---|
| Answer `pending` until the source is back | A dark source would hold up bookings that have other choices, for as long as it is dark. |
| Another `reason` | Validators can't check what a gateway saw, and the reason is certified. |
| A field beside the certificate | A repeat of the key through another gateway lacks it. |

The last was chosen, as `passed_over`. It also lets the checker judge the other refusals. No history shows a pull, so it asks only whether all partitions together had units that nobody
held, or may have held, in the 30 s before. A gateway goes by what it last saw of a source, and asking a quorum first would add a round trip to every refusal.
