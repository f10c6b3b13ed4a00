# Convoys in the simulator

## Problem

[The engine](convoy-engine.md) had run only in scenarios, which have a stub for the inventory, no unsynced writes and one kind of faulty captain. The simulator read
votes only from single messages. With convoys on it would have had no blocks in lent ballots, or, with an engine and no more, have judged none of their votes.

## Decisions

**Every process has the real engine, and the driver follows the node's.** Base chains are outside its fleet, signatures wait for the tickets of all their
partitions, and a convoy's block gives a validator's replica no turn. The queue of unsynced signatures is a dozen lines in each driver and isn't shared, so the
table's first rows show that the judges would notice, and not that the node is right.

**The judges compute each list themselves**, from the votes that leave with a signature, and the simulated scheme tells them what was really signed. They first took
salts from the slices on the wire. That gave a false alarm in one of 400 seeds, probably when a captain signed before it had sent any slice, so the votes now carry the salts.

**Convoys come with a bit of the seed, and 36 fixed seeds have it.** They should be in three of every four seeds, which is one line in `draw_beat`: `(seed + seed / 16) % 4 != 3`. Seeds 0 to 191 then
reach every path, the 19 of convoys too, in 17.9 million events where 21.2 million are usual. But one of the 408 fixed seeds then fails, for the open bug below, so that waits for its fix.

**Each kind of adversary treats a leaf as it would a proposal**, so rival blocks, wrong outcomes and smuggled imports needed no second form. Tricks that only convoys allow
are drawn for a whole run. With one captain for each anchor, chance put an adversary in command too seldom: smuggling fell from at least 14 runs in 192 to 3. So leaders of the
anchor's base chain are restarted until one is.

## What it found

| | Cause | First seen |
|---|---|---|
| **A 2a without a polka** | An aggregator sent one ledger's true sum and a short one for another. That verified as a quorum of the first alone, and the voter locked on it. One faulty validator was enough. | 2 of the first 96 seeds with made-up sums |
| A validator that had left was told of later decisions | A delivery withheld the block, and still sent its height and hash. | 3 of the first 48 seeds |
| **Open: a newly opened partition never gets its first block** | Unknown. Every validator had restarted before any block, and was then ready in the first term, under a faulty captain. For 90 s nobody submitted an import, proposed or timed out, so gateways were never admitted and a move out of it waited. | Seed 2^48 + 2^30 + 12, with that line in `draw_beat` |

Four other alarms were the judges' own. One took a forger's sum of listed votes for a signature that was never judged. One asked whether a subscriber was known after the very
block that removed it. One let a Byzantine anchor's rival set count as a stranger. One took a hold for long over when it had run out in a void block, and ran out again after the merge.

## What catches each rule

Each rule was taken out alone, behind a switch in a copy of 55a9f2d9, and up to 96 seeds from 2^50 were run. Seeds are given without the 2^50. Any change to the code gives a seed another run.

| Taken out | Seed | The judge says |
|---|--:|---|
| A signature waits for a sync | 0 | An intact log is found rolled back. |
| It waits for every leaf's log, and not just one | 13 | The same |
| A voter signs only 1b votes that it has cast | 3 | It makes evidence against itself. Seed 0 finds its log rolled back. |
| It signs no leaf that it skipped as decided | 0 | An intact log is found rolled back. |
| It signs only tips on which it has cast a 2a | 7 | Its row for reads is below its 2a. |
| It casts a leaf for all of its ledgers | 0 | An intact log is found rolled back. |
| It signs only lists that it has whole | 27 | It has signed something else than its votes. |
| A verified polka needs every ledger's part | 46 | A 2a has no polka. |
| So does one that is believed by MACs | 46 | The same |
| MACs are checked | 17 | The same |
| Sums are verified | 6 | A block is taken as decided without a quorum. |
| A validator verifies a decision before it uses that | 10 | The same |
| A gateway verifies a delivery | 4 | Its certificate is false. |
| A partner's slice has only its own leaves | 8 | P8 |
| One who has left gets no decision | 1 | P8 |
| A listed vote is among the last votes | 25 | A validator starts as if no vote could be missing. |
| A lent ballot has a deadline | 10 | An operation is never answered. |

**No seed caught these**, in 48 tries each:

- MACs count only after a verified polka of the ballot (96 tries). A judge now checks that rule itself, but wasn't tried against its removal.
- A new captain restarts no deadline, and a term needs over a third of the anchor. Flapping was then rare, and has been made commoner.
- A leader lends only after a committed block, and a captain heeds reports. Without them a ballot is wasted, and the goals allow 90 s for an election.
- The captain's signature on a list is checked, and a last vote keeps its path.
- A ledger checks its own imports in a lent ballot. Smuggling was then rare too.

**These weren't taken out:** that there is no root for all ledgers, that a leaf is recorded before the next is judged, and that a late ancestor isn't cast, since no single line holds them; and the deposing of a
starving captain. Checksums can't cancel, so only `false_parts_that_cancel_in_a_plain_sum_are_refused` in `chimera-types` covers the random weights.

## Fresh seeds

At 55a9f2d9, 399 of 400 ordinary seeds from 2^50 + 1,000 passed, and the other was the alarm about salts. So did 32 each in which a ledger joins or leaves, or with small limits. CPU takes no time in any of them.
