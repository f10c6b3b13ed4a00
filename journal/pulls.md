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

[The timings](timings-up-to-0.5.0.md#shared-pools-caps-and-same_units) have ordinary bundles beside the rush, and the later refusals are as fast as those. At first both had a p99 of 530 to 710 ms.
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

## A pull from a busy source

With no WAN one took 485 ms, or 45 if one validator led both partitions. A transfer is carried by the destination's leader, or by two stand-ins if that is no validator of the ledger. All others wait 400 ms or more.
The carrier takes the proof from its own replica of the source, and three things held it up:

1. Only the source's leader and its gateways had each decision at once. The others got one with the next verdict, up to 800 ms later, or on a quiet chain with the empty block that follows after 100 ms. A pull from a sibling paid that on both hops.
2. A carrier that is a standby in the source got the block itself up to 300 ms late.
3. A relayer gave its replica eight exports, and no more until one was *decided* there. Pulls make one every 25 ms, and a stand-in hears late of the destination's decisions too. This was found by reading, and its share was not measured.

| Option | Against |
|---|---|
| Send every decision to all | Every validator would pay a pairing for every block. |
| A block with a pull promises no other | It would wake all standbys, lose the MACs, and change the route twice. |
| The source's leader or the gateway carries | The leader may be no member of the destination, and a gateway doesn't have the transfers. |
| Tell only the carriers | A replica doesn't know who leads another partition. |
| Execution marks the block as urgent, and aggregators send its decision to all | Every validator pays a pairing for such a block, a partner's too. |

The last was chosen. The mark is in no header or message, so it needs no new rules. Aggregators also let go of the standbys' blocks at its polka, and a new transfer no longer waits for exports that a block has imported.
An operator's move is urgent only where the base chain passes it on. If nearly every block has a pull, decisions are no longer lazy. That cost was not measured, and telling only the carriers would be the cure.

In the consensus scenarios, with 14 validators, 20 ms for each message and a virtual clock, validators had a decision this much later than the gateway:

| Median / most, in ms | Before | With the decision only | With the standbys' blocks too |
|---|--:|--:|--:|
| An urgent block of a busy partition | 304 / 714 | 0 / 194 | 0 / 0 |
| One of a quiet base chain | 80 / 80 | 0 / 0 | 0 / 0 |
| An ordinary block of a busy partition | 304 / 714 | | 304 / 714 |

`benchmarks/pulls --no-wan from:hotel+rail from:hotel` sends 50 bookings a second that pull, beside 200 that don't. These are development builds and the release 0.3.0, with data in memory, on 32 shared cores at a load average of
120 to 500. **That load sets most of each figure**, so read each p50 / p99 against the ordinary bookings' median in brackets.

| Network | Build | From a sibling | From the base chain |
|---|---|--:|--:|
| Four validators of all ledgers. One leads both siblings, and another the base chain. | 0.3.0, without the star | 71 / 163 (20), 163 / 334 (48) | 229 / 398 (21), 272 / 485 (29) |
| | Before | 358 / 573 (19), 457 / 705 (45), 653 / 1,099 (99) | 238 / 408 (23), 234 / 474 (28), 396 / 1,022 (82) |
| | Without the relayer's change | 147 / 311 (37) | 107 / 212 (30) |
| | After | 248 / 576 (71), 246 / 430 (65) | 131 / 431 (39), 175 / 388 (47) |
| Five of the hotel and four of its partners, so stand-ins carry | 0.3.0 | 323 / 561 (51) | 243 / 892 (62) |
| | Before | 469 / 891 (88), 469 / 827 (77), 344 / 579 (43) | 344 / 691 (98), 233 / 667 (74), 233 / 500 (52) |
| | Without the relayer's change | 488 / 853 (137) | 396 / 1,213 (105) |
| | After | 357 / 828 (108), 326 / 579 (90) | 278 / 812 (84), 283 / 499 (83) |
| `small`, with WAN delay. The leaders differed between the runs. | Before | 1,158 / 1,846 (321) | 865 / 1,821 (362) |
| | After | 974 / 1,384 (312) | 937 / 1,390 (372) |

One more run of each, at a load of 50 to 60, is clearer:

| Network | Build | From a sibling | From the base chain |
|---|---|--:|--:|
| Four validators | Before | 318 / 493 (10) | 186 / 346 (10) |
| | After | 67 / 276 (14) | 49 / 199 (13) |
| Stand-ins carry | Before | 275 / 538 (23) | 65 / 359 (18) |
| | After | 60 / 281 (15) | 42 / 304 (12) |
| `small`, with WAN delay and one leader for all | Before | 573 / 797 (222) | 443 / 671 (218) |
| | After | 563 / 749 (221) | 569 / 1,017 (255) |

Stand-ins were quick from the base chain before, probably since one of them leads it. One leader for all never had the defect, so nothing is gained there. The last figure is worse, in a run whose ordinary bookings
were slower too, with a p99 of 525 ms against 335. That may be the machine, but one run can't tell.

## The budget

An account could pull 262,144 units a minute from a source, booked or not, which is 4,400 a second. Only pulls in vain harm others, but that shows up to 11 s later.

| Option | Against |
|---|---|
| Charge only when a unit comes home | Until then an account could take any number. |
| Charge at once, and refund at the booking | Each booking of a pulled unit would send a transfer, from a block that may be voided. |
| Charge when it comes home, and hold a deposit for 12 s | It still limits the rate, to about 20,000 a second from each source. |

The last was chosen, and needs no new item. What an account has wasted in a minute and what it still may, together, stay within the old number at the base chain. Pulling an unbooked pulled unit onward is charged too, or two accounts could keep units from ever coming home.
A shared partition hears of no charge, and holds only deposits. So an account can send its free units to the base chain five times as fast as before, and have it remember as many more keys. But each unit goes once, the base chain passes none on for an account that has spent its budget, and all others can have them there.
Units whose way home takes longer than 12 s are charged late. Pulls of a cap's parts are charged as before.

## Shared pools on demand

A shared pool's policy, its cap's rounds and its retirement went to every partition of the ledger, and a large ledger is in about 190. Now they go to holders only, and a pull makes a holder. The gain was not measured.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| When a partition learns the rules | Always before its first pull | Every first booking of a night would take two more commits. | With the units. Beforehand only if the base chain shows a cap or a broken rule, or before a refusal |
| Which pools it learns | All that the booking names | Alternatives that are never taken would make holders, and each costs every search and refusal a look. | Those that it pulls, and all before a refusal |
| Who pays for asking | The account's budget | An account that has spent it would never get a `sold_out`. | Nobody. At worst all partitions hold all shared pools, as before |
| A shared pool's first holder | It begins a round, as an unshared pool's does | An account could stop the base chain's sales by naming a dark partition. | It pulls its part of the cap |
| A search with `containing` | In the base chain's order | Old cursors are numbers of the partition's own pools. | Its own pools, and then the base chain's from 2^31 on. That misses a pool which is first pulled between two pages |
| A stay's neighbours | The next names in the partition's catalog | It has gaps now. | The same, unless their dates show a gap |

The price is that `unknown_pool` needs a round of reads on the base chain, and a capped pool's first booking in a partition two more commits.

## The booking goes with its pull

A booking waited until its gateway saw the import, and only then travelled to the leader. Now it leaves as soon as its pulls are executed, with the counts of transfers that it awaits, and the leader orders it right after their import.

| Where the wait is stated | Verdict |
|---|---|
| In the batch's advice | Every validator would have to agree on it, and it would be stored for ever. |
| In the message that submits it | Chosen. No block or vote knows of it, and a batch that goes too early is only put off. |

A leader keeps such a batch for a second at most, and its gateway seals it apart from its other batches. A booking's first round also looks at the base chains alone, with no read, since only a refusal needs those.
The first version of that round pulled for bookings that a limit or a missing original had already doomed, which three old tests found.

These are p50 / p99 in ms, of three runs in turn on 32 quiet cores with WAN delay. The two builds differ in much else too, but ordinary bookings took the same in both.

| A booking that pulls | cfd10999 | ba071d51 | Target for p99 |
|---|--:|--:|--:|
| From the base chain | 421 / 572, 419 / 566, 421 / 566 | 342 / 440, 343 / 442, 340 / 440 | 480 |
| From a sibling | 532 / 683, 533 / 680, 535 / 683 | 451 / 562, 453 / 562, 458 / 564 | 720 |

## What is left

1. **Opened partitions.** A write that opens its partition with its pull, surveys of the holders that a gateway doesn't follow, and recalls of their units are written, and have never run. They need tests, and the simulator must send and judge recalls.
   A survey waits up to 250 ms for the next inquiry and takes a round of reads in each holder, so refusals will miss their 600 ms. Its counts are of whole channels, so other pools' traffic can spoil it. Counting each pool's transfers would mend that.
2. **Privacy.** See what [aliases](aliases.md#what-is-left) leave open.
3. **Costs on the base chain.** `sight`, `look` and a search's `note_channels` still walk all of its channels, and need only the holders'.
4. **Welcoming in steps** now serves only older rules and recoveries.
5. **Speed.** `URGENT_EXPORT_GAP`, the pairing for each urgent block, and the rush and the stays from many partitions. None was begun.
