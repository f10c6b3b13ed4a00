# The convoy engine

## Problem

With many ledgers nearly every bundle has two or three blocks of its own, and [each costs every voter milliseconds](where-the-time-goes.md) of signatures,
messages, wake-ups and syncs. Blocks can't be merged, since each partition has its own voters. So all but their execution has to be paid once for each
leader and beat. [Lists](listed-votes.md) let one signature count as many votes. This page is about the engine that makes and counts those lists.

**It is switched off**, by `BEAT` in `crates/types/src/list.rs`. Scenarios run it on real replicas in `consensus/tests/scenarios/convoys`, whatever that says.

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

MEASURED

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

## What is left before it is switched on

1. **The simulator must run it**, with the inventory, power cuts between two leaves, and a captain that hides a leaf or flaps. The scenarios have no unsynced writes.
2. **The tests of real processes** haven't run with it, nor has any fault on real processes. Listed partitions lend their ballots too, so `tessera` must be timed.
3. **Aggregators keep no single votes.** So a double vote in a list makes no evidence, and a peer shows a restarted validator only the quorums that it is in. Rule 6's
   partial polkas aren't made either: a block that needs one waits for a term.
4. **Signals pass no rate limiter**, and a faulty validator of an anchor can make a peer keep 1,024 slices for six seconds.
5. **A captain that is cut off** is replaced only when its base chain notices, which a dormant one does after 2.5 s. Convoys don't count as that chain's work yet, and nobody deposes a
   captain for starving a partition. That partition elects a leader of its own, lends again, and is starved again.
6. **One worker has every shared partition**, and none moves to a thread of its own. A network that was killed with four journals must be opened with that in mind, since a damaged
   journal's partitions are found by their trunk.
7. **A captain's blocks** have no window or throttle, and a fixed beat. It goes on listing a dark ledger's partitions, in a lane of their own.
8. **Waste:** a node gives a replica a whole turn for each block, a verdict carries its decision although voters have verified that, terms travel apart from
   pulses, and a region's aggregator is the first of the base chain's order. Stage times and the count of blocks miss what travels in convoys.
9. **Delete** lone blocks, the lobby, the common delay and the hashed workers.
