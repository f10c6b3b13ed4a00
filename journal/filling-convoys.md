# Filling convoys

## Problem

The first [engine](convoy-engine.md) saved a quarter of the CPU, and twelve ledgers still collapsed at 200 bundles a second. Its page guessed at empty convoys. A profile of all
validators and gateways at 150 a second, with call graphs, showed that this was about a third of it:

| Cores, of 21 | For |
|--:|---|
| 3.5 | Visits to shared partitions, at validators: 650 µs for each voter's block, of which ticks were 230 |
| 3.3 | BLS on the common worker |
| 1.2 | Executing and voting on convoys' blocks |
| 2.1 | The engine's signals and their sockets |
| 4.5 | Base chains, and all logs' threads |
| 4.5 | Five gateways, of which BLS was 2.3 |

Counters that were put in for the purpose then told why each turn and each pairing came about. That found more than the profile did.

## What each change gained

These are single runs of 12x40 with the `quick` profile, on a machine that compilers kept full, so they give counts and no waits. The runs' rates differ, so counts are for each voter's block, or for each bundle.

| Change | Counted | Before | After |
|---|---|--:|--:|
| The beat follows the load | BLS signatures for each bundle | 55 | 37 |
| A verdict settles only what a list of tips has covered, and carries no proof | Parts that voters verified for it, a second | 1,962 | 0 |
| A repeated entry makes no block | Empty blocks, of all in convoys | 30% | 7% |
| A carried import sleeps until its turn, and a captain or a follower takes no busy steps | Turns by the replica's timer, for each voter's block | 2.3 | 0.9 |
| The gateway's flags are refreshed in the turn that makes a replica dormant, and look at a lazy write once | Turns by the API's timer, for each voter's block | 2.3 | 0.06 |
| With that, an executed block gets no turn while no client waits | Turns for news, for each voter's block | 0.3 | 0 |
| A first offence is forgiven after 2 s, and first blocks blame nobody | Leaves in lanes for late ledgers | 22% | 0 |
| Base chains keep the beat | Their blocks for each bundle | 0.79 | 0.6 |
| No status is built for nobody | Cores | 0.2 | 0 |

Together they took a bundle from 145 ms of CPU at 150 a second to 84 at 200, and 72 at 270.

- **The verdict was the surprise.** A captain settled a block as soon as it had verified the list of tips itself. Its next convoy overtook that list's sums on the way to far voters, who then
  verified the same decision twice, once for each partition. That was 60% of the common worker's pairings.
- **Lanes fed the collapse.** One stall made several ledgers late for a minute, each set of late ledgers got its own convoy, and each convoy costs a signature from every voter.
- **Listing again did too.** With a patience of one round trip and 100 ms, 300 a second took 26 to 31 cores on a quiet machine, and its popular bundles had a median of 620 to 1,200 ms. The patience now grows with the beat.
- **Forgiving an aggregator after 2 s was wrong** for one that votes and passes nothing on: each return cost a wait of up to 880 ms. That offence has the full minute.

## The beat

| Signal | Against |
|---|---|
| The worker's own CPU time | It sees neither other machines nor a shortage of cores. |
| How late the last four quorums all were, as a term's leader has it | Queues for cores are short and vary much, so the least of four is usually nothing. |
| A beat that the convoy's head names, for all who see it | A partner's captain could slow every base chain. |
| **The mean lateness of the anchor's own first quorum** | It includes the time to execute a convoy, which grows with the beat. The baseline absorbs up to 20 ms of that. |

The beat is the first doubling that is three times that lateness. The first version stopped at 96 ms, and one more doubling lets an overloaded network go on committing.

A base chain has too few polkas for a measure of its own, so it takes that of its process. It is a least gap and no grid, since a lone pull then leaves at once, and for Poisson arrivals of 8 a second the two differ by only a sixth in blocks.
A leader that is no captain has no measure, and keeps the shortest beat.

## On a quiet machine

[The manual](../docs/performance.md#many-ledgers) has the last runs: 150 a second is prompt, and 300 all commit but miss the target's 450 and 700 ms.

**Lanes were still the collapse.** A release build of bb2ce1c3 had these four rates in turn on each of three networks, for 15 s each, and 150 a second was the slowest:

| Bundles a second | Popular | Rare | First-used | Cores in all |
|--:|--:|--:|--:|--:|
| 150 | 407 / 640 | 609 / 854 | 639 / 923 | 22 |
| | 506 / 934 | 731 / 1,294 | 713 / 1,083 | 24 |
| | 414 / 632 | 632 / 891 | 638 / 905 | 22 |
| 200 | 333 / 664 | 561 / 967 | 545 / 987 | 20 |
| | 309 / 433 | 519 / 674 | 523 / 706 | 19 |
| | 344 / 535 | 572 / 767 | 553 / 797 | 21 |
| 250 | 333 / 488 | 561 / 729 | 541 / 686 | 23 |
| | 318 / 479 | 541 / 719 | 515 / 671 | 23 |
| | 326 / 483 | 551 / 707 | 537 / 709 | 23 |
| 300 | 364 / 759 | 611 / 984 | 575 / 1,169 | 24 |
| | 340 / 518 | 573 / 793 | 556 / 1,097 | 24 |
| | 343 / 594 | 581 / 924 | 535 / 1,198 | 24 |

The first guess was a beat that oscillates. Letting it fall ten times more slowly gained nothing (popular medians of 434, 357 and 423 ms against 445, 520 and 314), and was undone. Five of those six runs had up to three times the shares at the same beat.
Warming and stocking had made most ledgers late several times, each combination of late ledgers had its own convoy, and the handoff after a minute wiped that slate. Ledgers that haven't been late for 2 s now share one lane.
That alone took 150 a second from 14 to 17 validators' cores to 13, and its popular p99 from 563 to 717 ms to 430. The price is that a ledger which is late again and again can hold up others that were late in the last minute.

The runs that follow came before that, so most had such lanes. These are single runs of 20 s at 300 a second with the `quick` profile,
each on a network that was under a minute old. The first column is acca1209. The second adds three things at once: a vote's log goes to the journal without a visit, sums leave before other convoys are executed, and aggregators have the fewest seats.

| Beat | Committed; popular p50; p99 of a 1b's sync, ms | With those three | The busiest thread ran, and waited for a core, % |
|---|---|---|---|
| Following the load | 280; 879; 315 | 227; 1,001; 24 | 80, 20 |
| 48 ms | 224; 1,286; 532 | 280; 653; 31 | 66 to 78, 22 to 33 |
| 72 ms | 242; 1,035; 347 | 284; 872; 26 | 79, 21 |

So the sync's tail is gone, and the rate didn't move. Without the lanes, the same thread runs for 67% of the time at 300 a second and waits for a core for 16 to 22%. **What stands in the way is the common worker of the busiest captain.** That host sits in seven of twelve ledgers. At 270 a second it took 0.64 of a core, where the next host's took 0.48:

| Cores | For |
|--:|---|
| 0.26 | BLS: its own lists, the tips, and the proofs of imports |
| 0.15 | Turns of replicas |
| 0.10 | Screening batches and building blocks |
| 0.13 | Voting, adding up and sockets |

Once waits pass 500 ms, gateways take leases and ask for decisions, which lands on the same thread. What to try, in order: deal the anchors' captains out over hosts, sign and pair on helper threads, and give a submitted batch no turn at the captain.
After that come the gateways, at 6 cores of 24, since each verifies every list, and the base chains, at 5.

`tessera` at 25,000 a second fills this machine with or without convoys. These are runs of 40 s in turn, without link-time optimization. The host took 8 to 9% of the first pair.

| | Committed a second | p50 / p99, ms | Validators' and gateways' cores |
|---|---|---|---|
| 970b2166 | 16,630, 24,959, 23,462 | 1,748 / none, 682 / 2,877, 751 / none | 23.3, 24.9, 25.4 |
| 7a90d1ec | 20,017, 24,999, 22,526 | 1,608 / none, 452 / 1,665, 724 / none | 23.8, 24.6, 24.8 |

That shows no difference, and is too noisy to rule one out. In runs of 20 s, before a bulky partition got its thread at once, the two pairs that turned nothing away had p99s of 1,181 and 685 for 970b2166, against 1,367 and 1,592. The election at the start of a flood is the likely cause.

## Very busy partitions

With one worker for all shared partitions, `tessera`'s two busy ones would share a thread, and have no standbys and no throttle.

| Option | Against |
|---|---|
| Never lend a listed partition | An opened one gets as busy, and most tests would never meet a convoy. |
| The captain hands its tip to the term's leader | It saves a round trip, but is a second way to begin a lead, in which two proposers overlap in one ballot. |
| **Voters ask for a new term** | It costs one election, about 530 ms for the bookings that meet it. |

Voters go by the blocks' own times and work, so all ask at the same block. The first version kept other partitions waiting for 532 ms, since the new term spoiled the lists that were on their way. Such a partition now travels alone from half of the threshold.

**Returning was missing altogether.** A leader lent only once it had been idle, and a popular partition never is. So each election would have left one more partition at the old price, until the next overload
caused more elections. A calm leader now makes the pause itself.

## What is deleted, and what stays

The pause for crowding and the four hashed workers are gone. So are a term leader's blocks without heartbeats, which only tests without an engine still made.
The common delay stays, since it sets the margins of replicas that are awake too briefly to measure their own. So does the lobby, until an opening takes one block.
