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

All histories passed but four of the last run, and its five of the added load. In the four, 2 to 8 pools lacked units 61 s after the load. They were probably still on their way, as the network had not recovered, but that wasn't shown. The other five weren't read.
[Stalls of many partitions](many-stalls.md) has the cause of both collapses.

## With helper threads, and turns at elections

The same four questions were put to a second set of 30 machines, since only they can show whether the remedies hold at full size. A fifth was whether the best prompt rate lasts for five minutes.
