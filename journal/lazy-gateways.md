# What a gateway pays under convoys

## Problem

At 300 bundles a second on twelve ledgers, five gateways took 5.4 cores. The target leaves them about 5 at 1,000. Another marketplace's block was to cost an idle gateway 0.2 ms, and not 4.3.

All figures are single runs of `combinations` on 12x40 with the `quick` profile, which has three searches for each bundle, half of them `latest`. Compilers kept the machine full, so cores are inflated and waits mean nothing.

| Cores, of 5.4 | For |
|--:|---|
| 1.45 | Pairings for convoys' lists, on the worker |
| 0.6 | Pairings for base chains, one for each block |
| 1.25 | Visits to shared partitions, of which searches themselves were 0.14 |
| 1.3 | Visits to base chains, and waking their threads |
| 0.2 | Applying convoys' blocks |
| 0.6 | Rounds of reads, the API and the logs |

So most of it was not the pairings. Counters by reason showed where the turns came from:

- A search visited its partition, the base chain and each holder, and each visit ticked the replica and told the lookout and the engine.
- A batcher looked at its batches every 50 ms while any was in flight.
- A base chain's block brought 3 copies of its decision and 2.4 heartbeats, and each was a whole turn: 3,200 a second for 500 blocks.
- A read that had raced with a block kept its replica waiting for news for a second, although the block had come. After half of that the replica took leases, each of which cost the captain a pairing and a status.

## What each change gained

| Change | Counted | Before | After |
|---|---|--:|--:|
| Searches run on the calling thread, clients' jobs give only the API's part a turn, and a batcher sleeps until a batch is late | Cores in visits to shared partitions, at 300 a second | 1.25 | 0.64 |
| | The same for the API's threads | 0.22 | 0.39 |
| | Turns for a ring of the bell, for each bundle | 20 | 0.1 |
| All that follows | Cores in pairings for convoys | 1.45 at 300 a second | 0.57 at 500 |
| | Cores for rounds of reads | 0.28 at 300 | 0.23 at 500 |

The rest was not measured apart, and the last two rows flatter it, since the overloaded network had a longer beat.

- Blocks that nobody waits for are [verified later](../docs/internals/tuning.md#what-a-gateway-verifies), and all that are due share one check.
- One validator of the anchor feeds a gateway in all of its partitions. Before, each partition had drawn its own.
- A product of pairings has one factor for each digest, and its first equation needs no weight. That serves validators too.
- A base chain's decision comes from the aggregator, the feeder and the leader, and no longer from the next two leaders. A copy or a plain heartbeat takes no turn.

Two gains were taken back, since `wansim` broke its bounds. A longer rest after each round of reads let a gateway behind a slow aggregator wait 561 ms in place of 394, so the table's last row no longer holds. And a gateway that stopped seeking news as soon as it had the block that a read needed raised an overloaded network's p99 from 942 to 1,008 ms. It now does so only on base chains and in lent ballots, and only the former has a test. Why that mattered wasn't traced.

At first an API thread ran every local search itself. A client with 2,000 in flight then made its stream lag, and 40 to 90% were turned away. A stream that lags by 5 ms now hands them to the partitions, as before.

**The aim of a fourth was missed: a bundle costs about a fifth less.** With all of this, and with cheaper searches and base chains that came at the same time, 300 a second took 4.4 cores. Its history passed.

| Cores at 300 a second | Before | After |
|---|--:|--:|
| The worker and its pairings | 2.85 | 2.2 |
| Base chains | 1.9 | 1.5 |
| The API, rounds of reads and logs | 0.6 | 0.7 |

With one marketplace every block has records of the account, so none waits for the tips. What is left follows the blocks, which each of the five gateways takes: 1.2 ms for a convoy's, of which half is pairing, and 2.5 for a base chain's.
Blocks fill as the load grows, so an overloaded run that was offered 500 a second took 5.1 cores.

Ten marketplaces have 26 gateways, with the operators'. After 25 s of warming, 150 a second took 6.3 cores there and was not prompt, since first visits and their snapshots were still going on. Its history passed. In an earlier profile, following the twelve base chains was half of a marketplace's cost.

## Which blocks can wait

| Option | Against |
|---|---|
| Execute each block when it comes, and verify later | An unsigned header from one validator would reach the tree and the quota. Kept as bytes, it touches nothing. |
| Verify only this gateway's own outcomes at once | On paper it gains nothing with one marketplace. Its 300 `latest` reads a second need two thirds of the lists anyway, in smaller batches, and each batch costs a final exponentiation. Feeds would be a second late. |
| Verify whatever a client has asked about in the last second | With ten marketplaces that is still about two thirds of the blocks. |
| Let an operator's gateway wait too, unless its feed is followed | It would save about 5% of the gateways' CPU with ten marketplaces. But its disk is evidence in a recovery, and would lack the last second. |
| Believe a decision for a quorum's answers to a read | It needs no pairing at all, but the chain and the log take only what proves itself. |
| **By the extract: own entries at once, own records within 25 ms, and the rest with the tips** | A `local` read can be a second older. |

A base chain has no lists of tips, so there a decision waits until 800 ms after the last. It gains little where most blocks have a pull or a booking of this gateway's account.

A search that finds a holder ahead of its source gives no `elsewhere` if it is `local`. That would have become common, so it now waits for a source whose decision is only unverified.

## An idle gateway

`benchmarks/many-marketplaces --marketplaces 10`, side by side on six cores each:

| ms of an idle gateway for each block | Before | After |
|---|--:|--:|
| Another marketplace sells | 3.65 | 2.75 |
| It pulls | 2.78 | 1.22 |

**The 0.2 ms are missed by far.** Each partition has a block every 2 s there, so no two share a turn. Of a profile's 3.7 ms, 0.9 were visits on cold caches, 0.2 applying the block, 0.4 waking and writing the log, and 0.5 the heartbeats of the captain's base chain.
Another 1 or so were snapshots, which the first visits had made due. Reaching the target takes a gateway that isn't sent idle partitions' blocks at all, and fetches them at the next read. Its `local` reads would then take a round trip.

## What is left

- A base chain's block wakes that chain's own thread five times, and the pairing is only a third of its cost.
- Base chains' decisions could share the convoys' check, at 0.4 ms in place of 1.
- A gateway still subscribes and shows its credentials in each partition.
