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

**Three seeds in four have convoys.** The fourth has none, so that terms' own leaders, who serve busy partitions and every mishap, still make many blocks. Seeds 0 to 191 take 18.0 million events,
where they took 21.2 without convoys, and the 36 seeds that convoys had to themselves are gone. But attacks on a term's leader now have fewer occasions: the rarest paths came 2 to 4 times in those
seeds, where they had come about 8 times. One change of the code in three would then have failed the test by chance. More fixed seeds would cost every run, so the test adds 32 at a time only
while a path is unreached. No test pins a single seed.

**Each kind of adversary treats a leaf as it would a proposal**, so rival blocks, wrong outcomes and smuggled imports needed no second form. Tricks that only convoys allow
are drawn for a whole run. With one captain for each anchor, chance put an adversary in command too seldom: smuggling fell from at least 14 runs in 192 to 3. So leaders of the
anchor's base chain are restarted until one is.

## What it found

| | Cause | First seen |
|---|---|---|
| **A 2a without a polka** | An aggregator sent one ledger's true sum and a short one for another. That verified as a quorum of the first alone, and the voter locked on it. One faulty validator was enough. | 2 of the first 96 seeds with made-up sums |
| A validator that had left was told of later decisions | A delivery withheld the block, and still sent its height and hash. | 3 of the first 48 seeds |
| **An opened partition never got its first block** | A view owes a block from its opening on, and a restart forgot that. Imports are too early for any mempool until the first block, so nothing called for one. It took a restart of every validator in between. The faulty captain in that run was a false lead. Without convoys, a term's leader makes a block at every start. | Seed 2^48 + 2^30 + 12 at dee89216 |

Four other alarms were the judges' own. One took a forger's sum of listed votes for a signature that was never judged. One asked whether a subscriber was known after the very
block that removed it. One let a Byzantine anchor's rival set count as a stranger. One took a hold for long over when it had run out in a void block, and ran out again after the merge.
A fifth demanded a row as high as a late 2a, although its voter had since sent a lock of a later ballot at a lower height. A sixth forgot that a new captain votes for a block that was only reported to it,
and a seventh that a handover can take a replica back to a term which it had lent.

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

No seed caught eight more rules in 48 tries each, and four weren't tried. Most of those only waste a ballot when they are broken, and the goals allow 90 s. So `loans.rs` judges the rule itself, or
stages the one case in which it counts. Each was then taken out in the same way:

| Taken out | Seed | The judge says |
|---|--:|---|
| MACs count only after a verified polka of the ballot | 0 | MACs are believed before any polka was verified. |
| A new captain restarts no deadline | 3 | Beside an anchor that only names captains, a transfer never arrives. |
| A term needs over a third of the anchor | 2 | A voter follows a term that the anchor never reached. |
| A leader lends only after a committed block | 1 | A term is lent that has decided nothing. |
| A captain heeds reports | 0 | After a captain's death, the next passes over a reported block. |
| The captain's signature on a list is checked | 23 | A list is signed that its captain never made. |
| A last vote keeps its path | 8 | A kept vote proves nothing. |
| A ledger checks its own imports in a lent ballot | 2 | P3. Smuggling had only been too rare before. |
| No root for all ledgers: a host signs the anchor's list for its other sets | 8 | It has signed something else than its votes. |
| A leaf is recorded before the next is judged: both rivals in one list pass | 2 | The same |
| A late ancestor isn't cast | 17 | A leaf is signed that came after a higher vote. |
| A row has a lent ballot's lock | 0 | P4 |

**The deposing of a starving captain needs a scenario.** It is no promise for any one run, since voters who only follow others' timeout votes have seen no starving, and may leave the rest short of a quorum.
The simulator demands only that some seed has such an objection, and 18 of 192 do. `a_captain_that_starves_a_partition_is_deposed_but_not_twice_in_ten_seconds` fails without the rule.
Checksums can't cancel, so only `false_parts_that_cancel_in_a_plain_sum_are_refused` in `chimera-types` covers the random weights.

## What fresh seeds and storms found later

| | Cause | Found by |
|---|---|---|
| A validator crashed after an abandoned addition | Its ledger's channel led to a number that other ledgers had taken, and the relayer asked that partition for the ledger's leader. | A joining seed, within 300 seeds of the change |
| A validator followed an old captain for good | It had left the anchor, and asked for the term in the name of a partition that no longer knew it. | The goal that a bundle travels in a convoy, once in about 1,000 seeds |
| A gateway stopped asking for an opening | The pause was 16 times a patience that slow peers had stretched. The trace fits that, but the run wasn't repeated with the fix, since other changes had given the seed another. | A fixed seed |
| A restarted validator voted for another term alone, for good | It had fetched the block after a handover, and only a proposal ended its wait for that. | The storm of a rule, a restart and a change of weight |

The storm of 300 stuck partitions took 32 s of CPU in the 20 s after its first 90, where it allowed 20, once partitions left their lent ballots in shifts. Those take about three of the six cores until the
last has left, after about 95 s. From 120 s on the same partitions take 10.6 s in 20. So with convoys that storm waits 30 s longer before it counts CPU.

## Fresh seeds

At 55a9f2d9, 399 of 400 ordinary seeds from 2^50 + 1,000 passed, and the other was the alarm about salts. So did 32 each in which a ledger joins or leaves, or with small limits. CPU takes no time in any of them.

Later sweeps had convoys in three seeds of four. All but the first took every kind of network in turn.

| Code | Passed | Failed |
|---|--:|---|
| dee89216 | 259 | 1: the judge of rows |
| 44f560e1 | 627 | 2: the judge of loans |
| 3c34543c to just before e933f9c3 | 283 | 2: the crash, and the old captain |
| e933f9c3 | 358 | |
| 4d9e728e, with all of these fixes | 367 | |
