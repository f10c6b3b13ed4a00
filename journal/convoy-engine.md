# The convoy engine

## Problem

With many ledgers nearly every bundle has two or three blocks of its own, and [each costs every voter milliseconds](where-the-time-goes.md) of signatures,
messages, wake-ups and syncs. Blocks can't be merged, since each partition has its own voters. So all but their execution has to be paid once for each
leader and beat. [Lists](listed-votes.md) let one signature count as many votes. This page is about the engine that makes and counts those lists.

The figures here are of its first form. [Filling convoys](filling-convoys.md) has what came after, and it now always runs. The engine is `consensus/src/convoy`, and a node drives it in `worker/convoys.rs`. Scenarios run it on real replicas in `consensus/tests/scenarios/convoys`.

## What it gains

Six ledgers of four to seven validators, 25 partitions and one gateway, on a virtual clock with 80 ms between three regions and a beat of 25 ms. Counts
are for each block, of all processes together, over five seconds of bundles that go to each partition in turn.

| Blocks a second | | Messages | Signatures | Signatures checked | Replicas' ticks | Longest wait, ms |
|--:|---|--:|--:|--:|--:|--:|
| 100 | without | 110 | 22 | 12 | 73 | 165 |
| | with | 67 | 17 | 5.5 | 14 | 189 |
| 500 | without | 105 | 22 | 2.7 | 63 | 165 |
| | with | 38 | 9.3 | 3.1 | 6.1 | 189 |
| 960 | with | 28 | 6.8 | | | |

Five anchors share these blocks, so even the last row's convoys have only five leaves on average. Signatures and messages level off once every list has a
leaf in every beat. The beat adds up to its own length to a wait. These counts were taken before reads and upkeep had their present forms.

### On real processes

**As it stands it saves a quarter of the CPU, and raises the prompt rate of twelve ledgers from 75 bundles a second to about 100.** These are three runs of each in turn, of
14ed9cc7 with the `quick` profile on 32 cores. Every history passed. Waits are p99s of popular / rare bundles in ms, over 12 s after 35 s of warming.

```sh
benchmarks/measure --network 12x40 --workload combinations --warm 35 --warm-rate 60 --rate 75 100 150 200 300 --seconds 12 \
    --check --audit-after 0 --patience-ms 8000 --table --prompt popular=450 rare=700
```

| Offered | Off: waits | Cores | On, with a beat of 25 ms: waits | Cores |
|--:|---|---|---|---|
| 75 | 301 / 497, 391 / 619, 344 / 494 | 20, 22, 21 | 325 / 511, 370 / 566, 333 / 525 | 14, 18, 16 |
| 100 | 908 / 1,499, 3,375 / 3,074, 1,710 / 2,068 | 23, 24, 25 | 342 / 567, 390 / 531, 380 / 842 | 17, 20, 19 |
| 150 | 2,513 / 3,103, 6,570 / 6,648, 6,779 / 7,934 | 25, 24, 25 | 3,195 / 4,502, 885 / 1,148, 573 / 843 | 23, 25, 24 |
| 200 | not run | | 135 commit, in both runs that got there | 24, 27 |

The host took much CPU from the first run with convoys and from the second without. The median of popular bundles at 75 rose from 230 to 248 ms to 254 to 270.

What stands in the way is that convoys are nearly empty at these rates, so signatures have hardly fallen. An earlier set of runs at 75 a second counted, for each bundle:

| | Messages | BLS signatures made | Checked | Ed25519 checked |
|---|--:|--:|--:|--:|
| Off | 594 to 614 | 69 to 71 | 57 to 59 | 73 to 76 |
| On | 446 to 450 | 71 | 54 to 56 | 60 |

Nothing was profiled, so these remedies are guesses, in the order in which to try them:

- A beat of 50 or 100 ms while CPU is short. At 100 bundles a second, all captains together have about three blocks in a beat of 25 ms.
- A host signs each of its sets' lists, even if two have the same digest, as all do in a convoy of one. Those could share one signature and one sum.
- A list of tips adds a third vote and a pairing for each of its sets, which a short list doesn't earn back.
- Base chains still have their own votes and heartbeats, which are a quarter of all messages with convoys.
- Gateways take about a core each, and the one worker of the busiest host and gateway runs for 60 to 70% of the time at the last rate. Helper threads are needed before 300.

## Decisions

**A captain is the ballot's leader, as far as the replica can tell.** `Membership::leader` names it while the ballot is lent, and the failure detector
takes it for a dormant leader. So the mempool, complaints, the fetcher, rejoining and snapshots work unchanged. The pacemaker has one new fact: in a lent ballot the leader's silence,
slowness and tenure are no reason for a term. One more deadline comes through the `lag` that standbys already had.

**There is no second way to vote in a lent ballot.** The first plan let a captain fall back on heartbeats and single votes whenever a convoy was late. That would have
cost today's price in every partition of a convoy at the first dark ledger, and needed a `Lead` and a signed proposal for each block. Now the engine lists again,
and what that doesn't mend begins a term of its own.

**A voter signs a list of either kind whenever it holds a cast for each leaf.** Blocks, lists that are made again and lists of tips are then one mechanism. A list that is made
again carries its blocks again, which also repairs any loss.

**Every validator can feed a gateway.** All get the sums of the 2a votes, so a gateway keeps its subscription for each partition, to a neighbour, and
gets one delivery for each convoy. A single subscription for each gateway can replace that without touching the votes.

**What is attested is a type.** The engine checks a sum's MACs or signature once, and a replica takes a quorum only if each part leads from its own statement
to that very digest, under its own copy of the set. Going through the process's memo of good signatures would have added up the signers' keys again for every leaf.

## What the tests found

- The first storms passed because their second captain never proposed a rival. Making it do so showed a way to harm correct voters: a captain that shows
  an aggregator one list and its voters another made their shares look false, and they were shunned for good. A share now names its digest.
- A captain avoided an aggregator for a minute after its connection broke, or when a dark ledger's validators were the only others in its region. Regions were then served from afar, and
  waits stayed at 246 ms where 167 is usual. It now takes a broken one back once that votes, and doesn't count a ledger that is wholly silent.
- Three scenarios passed without the rule that they were written for, since a partition's next block covers a missed one. They were made sharper. Each of these now fails one: believing any MAC,
  signing a leaf that wasn't cast, ignoring reports, and having no new lists, lanes, tips, audits or change of aggregators.

## What followed, and what is left

[The simulator](convoys-in-the-simulator.md) and [the tests of real processes](convoys-on-real-processes.md) run it. Other pages have [faulty peers](faulty-peers-in-convoys.md), [failing captains](failing-captains.md) and [sweeps](sweeps.md).

- A captain's blocks have no throttle among accounts, and accounts aren't charged for the blocks that they cause.
- The anchors' terms travel apart from pulses.
- An opening still takes several blocks, and a gateway has a subscription for each partition.
- `wansim` has no engine, so it times only ballots that aren't lent.
