# Convoys on separate machines

## Questions

Convoys had run only on one machine, where twelve ledgers fill all 32 cores at 300 bundles a second. So these need more machines:

1. On the reference layout, at what rate is `combinations` on 24 ledgers and 160 validators prompt?
2. What fills first there, which twelve ledgers can't show?
3. At two thirds of that rate, what does it cost to lose the largest captain, the busiest host, a region, or the largest ledger?
4. What commits at twice and seven times the capacity, and how soon is all well afterwards?

The smallest cluster that answers them is the reference layout itself: 30 machines of eight cores, for about half an hour.

## Method

`benchmarks/machines` ran 24x160 on the reference layout, with an MTU of 1,500, 0.1% loss and one marketplace. The programs were built with `--profile quick`. Every figure is of a single run, and generators gave up after 8 s, or after 60 with a dark ledger.
Waits are p50 / p99 in ms. *None* means that over 1% got no answer.

- *The largest captain* is the leader of `s01`, and *the busiest host* is the validator with the most ledgers. Both get SIGKILL.
- *A region* is us-east's five validators' machines, which have nearly all captains. Its gateway stays connected.
- *A dark ledger* is `s01`, which is in 60% of the bundles. Fifteen validators that serve no other, with a third of its weight, are stopped for 18 s.
- *Overload* is a second set of generators that adds load for 15 s and repeats nothing.

## The first convoys

This is dee89216. The hosts took back 11 to 22% of the validators' machines on average, and up to 61% of one, which is far more than in [earlier runs](where-the-time-goes.md).

| Offered a second | Committed | Popular | Rare | Cores | The busiest host's worker ran, and waited for a core, % | A gateway's worker ran, % |
|--:|--:|--:|--:|--:|--:|--:|
| 300, on a new network | 97 | none | none | | | |
| 100 | all | 461 / 1,218 | 825 / 1,471 | 42 | 53, 20 | 42 to 46 |
| 300 | 165 | 877 / none | 2,761 / none | 66 | 76, 19 | 70 to 78 |

So no rate was prompt, although a bundle's CPU fell from 791 ms to 424. Later runs at 100 a second, with more partitions open, had 325 / 662 for all kinds together.

**One thread fills in every host and gateway, while the machines are 35 to 46% idle.** That is the common worker, also in hosts that are no captain. BLS is about 45% of it. With 24 anchors a convoy has about one block, so each block cost 150 to 180 messages of shares.

| Fault, at 100 a second | Before | From 3 s later | What showed |
|---|--:|--:|---|
| The largest captain | 368 / 728 | 479 / 1,342 | Its successor took over in 0.25 s. Asking 22 validators for their status, to find it, sent three million roll calls and spoiled this run. |
| The busiest host | 325 / 662 | 356 / 786 | It was one ledger's only validator in the captains' region. That ledger's pulls took 1.3 to 3.5 s for as long as it was gone. |
| A region | 340 / 670 | 589 / 2,224 | Gateways took the longer way for overload, and turned bookings away. |
| The largest ledger | others 386 / 1,017 | others 866 / 28,629 | Its own bundles took up to 88 s after its return. |

| Overload, on top of 100 a second | Committed a second: meanwhile, and afterwards |
|---|---|
| 400 more | 320 to 450 for 14 s, and then 50 to 100 for the 20 s that the run lasted |
| 1,650 more | 230 to 490, and then 10 to 70 for the 35 s that the run lasted |

All histories passed but four of the last run, and its five of the added load. In the four, 2 to 8 pools lacked units 61 s after the load. They were probably still on their way, as the network had not recovered, but that wasn't shown. Why the other five failed wasn't read.
[Stalls of many partitions](many-stalls.md) has the cause of both collapses.

The missing units didn't reproduce on one machine with b3519528. 12x40 was offered 3,000 a second for 15 s twice, and 1,000 once, and committed 317, 482 and 660 a second. All three histories passed, with their pools read 61, 180 and 61 s later.

## With helper threads, and turns at elections

The same four questions were put to a second set of 30 machines, since only they can show whether the remedies hold at full size. A fifth was whether the best prompt rate lasts for five minutes.

Hosts took back 4 to 15% of the validators' machines on average, and up to 42% of one. One that lost 61% was replaced after the first two rows. Each build had a new network, and the later rows of a build are warmer.

| Build | Offered a second | Committed | Popular | Rare | Cores |
|---|--:|--:|--:|--:|--:|
| c8684892 | 400, new | 164 | none | none | |
| | 500 | 332 | 694 / none | 1,795 / none | 81 |
| 145440c2 | 400, after 20 s at 150 | all | 328 to 417 / 965 to 1,395, by region | | |
| | 400 | 351 | 546 / none | 1,058 / none | 69 |
| | 150 | all | 276 / 397 | 469 / 625 | 46 |
| 05377342 | 350, after 12 s at 150 | 263 | | | |

Three more runs couldn't stock in their time: at 200 and 800 a second, and the one of five minutes at 150. So no rate has been shown to last. A first series of faults is void, since two of them ran at once by mistake.

**The target of 3,000 a second is missed twentyfold.** Convoys still hold only about two blocks. At 500 a second, 400 shared blocks a second cost 73,000 messages of shares, 23,000 signatures and 16,000 checks.
Of 111 cores, workers took 34, the tunnel 18, base chains 18, checking 14 and signing 6.

**The largest captain's worker fills first.** The second run at 400 tipped over while that was a host of six ledgers, which had just become another ledger's captain too. Its worker ran for 59% of the time and waited for a core for 32%.
Gateways then complained, and each validator passed each such entry on to that same captain, 83,000 times in all. Nothing keeps hosts from that office, and a leader counts as crowded only by its base chain's thread.

| Fault, at 200 a second on 05377342 | Before | From 3 s later | Unanswered | Target |
|---|--:|--:|--:|---|
| The largest captain | 310 / 707 | 370 / 728 | 0 | met |
| The busiest host | 301 / 597 | 336 / 702 | 0 | met |
| A region | 327 / 663 | 500 / 3,396, and about 1,000 from 9 s later | 0 | missed |
| The largest ledger, for the others | 283 / 566 | 292 / 615 while it was dark, and 760 / 36,524 after its return | 0 | met until the return |
| The same, for its own bundles | | The last committed 60 s after its return. | 92 | missed |

200 a second is about half of what the network can commit, so these are easier than the target's two thirds.

With 800 a second added for 15 s, 260 to 590 committed meanwhile, and 60 to 90 in the last 8 s of the run, which ended 17 s after the overload. A tenth of the payments got no answer.
The run with 3,000 added came 45 s later, and couldn't stock. So overload is missed too. Every history of these rows passed, though with no wait for pulled units to come home.

## In full: 145440c2 at 400 a second

| Bookings | Offered a second | Committed | Missed | p50, ms | p99 | Round trips alone |
| --- | --: | --: | --: | --: | --: | --: |
| All | 400 | 351 | 221 | 622 | none | 211 / 266 |
| `first-used` | 50 | 44 | 23 | 660 | none | 360 / 414 |
| `popular` | 320 | 281 | 178 | 546 | none | 211 / 266 |
| `rare` | 30 | 26 | 20 | 1,058 | none | 360 / 414 |

| Stage, ms | Count | Mean | p50 | p90 | p99 | Machines' p50: half, 90%, last |
| --- | --: | --: | --: | --: | --: | --: |
| Admitted at the gateway | 6,205 | 1.6 | 0.35 | 3.5 | 21 | 0.41, 1.9, 1.9 (m25) |
| Or admitted and pulled | 1,511 | 307 | 131 | 229 | 3,962 | 125, 211, 211 (m29) |
| Batch sent | 7,716 | 0.036 | 0.13 | 0.23 | 0.25 | 0.13, 0.13, 0.13 (m25) |
| Back in a block | 7,716 | 676 | 416 | 1,669 | 4,013 | 406, 442, 442 (m29) |
| - the leader's queue | 19,253 | 90 | 37 | 116 | 1,664 | 36, 750, 750 (m10) |
| - block built and sent | 10,165 | 5.9 | 2.9 | 16 | 33 | 0.91, 6.1, 6.1 (m0) |
| - taken up by a validator | 283,316 | 71 | 60 | 104 | 180 | 59, 95, 108 (m23) |
| - executed, and 1b signed | 283,316 | 6.9 | 2.4 | 9.4 | 33 | 2.5, 4, 8.5 (m1) |
| - taken up by a gateway, since it was begun | 20,801 | 57 | 54 | 91 | 152 | 54, 90, 90 (m29) |
| - checked there | 20,801 | 1.1 | 0.25 | 0.45 | 2.4 | 0.24, 0.32, 0.32 (m29) |
| Decided and verified at the gateway | 7,716 | 31 | 0.14 | 116 | 681 | 0.14, 0.14, 0.14 (m26) |
| - 1b synced | 291,030 | 5.3 | 2.2 | 10 | 42 | 2.2, 6.1, 11 (m2) |
| - polka, and 2a signed | 289,183 | 104 | 82 | 136 | 452 | 69, 113, 114 (m0) |
| - 2a synced | 288,868 | 4.6 | 1.9 | 9.8 | 42 | 1.9, 5.7, 11 (m2) |
| Answered | 7,716 | 0.4 | 0.17 | 0.9 | 5.3 | 0.16, 0.48, 0.48 (m25) |
| The client: sending, retries and verifying |  | 815 |  |  |  |  |

| Machines | Validators' mean | Half, 90%, most | Gateways' mean | Half, 90%, most |
| --- | --: | --: | --: | --: |
| Computing, % | 24 | 23, 31, 36 (m1) | 18 | 18, 22, 22 (m29) |
| In the kernel, % | 6.3 | 6.2, 7.9, 9.6 (m1) | 4.2 | 4.2, 7.6, 7.6 (m25) |
| Other programs, mostly the tunnel, % | 12 | 12, 16, 17 (m1) | 6.4 | 6.4, 7.8, 7.8 (m26) |
| Waiting for the disk, % | 4.9 | 5, 6.4, 7.2 (m17) | 1.4 | 1.4, 2.2, 2.2 (m25) |
| Idle, % | 41 | 41, 58, 67 (m14) | 55 | 55, 77, 77 (m27) |
| Taken by the host, % | 12 | 10, 28, 40 (m2) | 15 | 9.3, 42, 42 (m25) |
| Threads waiting for a core | 2 | 1.6, 4.3, 5.5 (m1) | 0.68 | 0.34, 2.2, 2.2 (m25) |
| The busiest thread, % of a core | 41 | 40, 50, 59 (m1) | 42 | 42, 50, 50 (m29) |
| Sent, Mbit/s | 42 | 35, 71, 92 (m0) | 9.4 | 9.5, 11, 11 (m29) |
| Sent, packets a ms | 11 | 9.8, 16, 19 (m0) | 4.8 | 4.8, 5.2, 5.2 (m29) |
| Packets dropped for want of room, a second | 0 | 0, 0, 0 (m9) | 0 | 0, 0, 0 (m29) |

| Cost | A second | For each booking | Of which |
| --- | --: | --: | --: |
| CPU, ms | 68,883 | 177 | validators 87%, gateways 11%, generators 1.9% |
| Blocks | 544 | 1.4 | joint batch 54%, base batch 32%, joint empty 5.3%, joint import 4.4%, base import 2.7%, base empty 0.88% |
| Messages | 177,685 | 457 | shares 28%, vote 17%, heartbeat 5.7%, sums 5.2%, ping 4.5%, pong 4.5% |
| Signatures | 64,509 | 166 | ed25519_checked 48%, bls_signed 29%, bls_checked 21%, ed25519_signed 2.4% |
| Syncs | 17,168 | 44 |  |
| Messages' kB | 80,793 | 208 |  |

- **The slowest.** The 221 bookings that got no answer came from us-east 34%, us-west 32%, eu-central 22%, ap-northeast 11%. They were popular 81%, first-used 10%, rare 9%. They were due in second 11 26%, second 12 19%, second 9 17%, second 10 17%.
- **Missed:** overloaded 221.
- **Validators** used 60 cores. Half, 90% and the last used 0.27, 0.78, 1.6 (host-01). The busiest thread was `worker` of host-06, which ran for 59% of the time, and waited for a core for 32%.
- **Gateways** used 7.6 cores. Half, 90% and the last used 1.6, 1.8, 1.8 (gateway-ap-northeast-8400). The busiest thread was `worker` of gateway-ap-northeast-8400, which ran for 50% of the time, and waited for a core for 2%.
- **Calls for another leader:** an entry is ignored 1,103, the leader is silent 308, the leader hands off 163, nothing is decided 83, the leader's convoys leave out a partition 43, a partner has no quorum present 8.
- **Machines:** 30 recorded. 5 of 5 generators reported.
- **Histories:** check ok; check ok; check ok; check ok; check ok.
