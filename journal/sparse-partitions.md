# Many partitions with a few bookings each

## Problem

The first runs of `combinations` with partitions that open by themselves collapsed. With 12 ledgers, 40 validators and 10 marketplaces on one quiet 32-core machine, 30 bundles a second waited 9 s at the median.
The run made 6,415 blocks, 4.8 million messages and 4,566 timeout votes. By a profile of 6 ledgers, pairings took a third of the CPU, and no other function over 3%. So the cost lay in the number of blocks and messages.

Everything had been tuned for a few busy partitions. Here a hundred have a block every second or two, and each is awake too briefly to learn anything.

## What was tried

| Change | Why | What it gained |
|---|---|---|
| A leader promises another block only while work usually comes within 100 ms of its pace. | The promise saves a pairing, but a lone booking paid a whole empty block for it. | With 6 ledgers at 100/s on a busy machine, empty joint blocks fell from 620 to 298. The total didn't fall, since leaders used the time for smaller blocks. A lone booking makes one block in place of two. |
| A process's opened partitions share the lower median of their measured delays. Partial decisions, appeals and copies of imports slow down with it. | Each began at the least margin whenever it opened or woke, and took a shortage of CPU for a dead leader. | With the first change and the end of the fellows' protocol, timeout votes fell from 4,566 to 70, messages to 2.8 million, and nothing was missed. These were not timed apart. |
| A localnet's supervisor takes a checkpoint once, and a checkpoint calls no roll in opened partitions. | It took one at every poll until the first handover, so every partition's roll was called for ever. | Roll calls and the introductions that they caused were a quarter of all messages. |
| The leader of a sparse opened partition is idle as soon as its block is decided. | It beat 20 times a second for a second after each block, which was another quarter. | The price is that a leader which falls silent between bookings is noticed after 1.3 s, as a dormant one is. A broken connection still shows at once. |
| A validator keeps an unknown follower's questions until the partition has heard of its party. | A gateway always comes before the first import, and tried again only half a second later. | Not timed apart from the last two. |

Base chains take no part in the shared delay, so a partner's slow answers can't make them patient.

## Wrong guesses

- The roll calls were taken for gateways' appeals, and those were slowed first. Counting them by kind on a small network showed the supervisor.
- Slowing every chore by the number of awake partitions was dropped on paper. The same factor lengthens a new leader's grace, so it would slow every change of leader on a healthy machine.

## What three ledgers pay

Workers, admission control, openings and the new operations together cost about a tenth more CPU, in validators and gateways alike. The cause is not traced, and giving each partition its own worker didn't remove it.
These are three runs of `holiday` in turn on 32 cores, with p50 / p99 in ms.

| | cfd10999 | ba071d51 |
|---|--:|--:|
| `small` at 25,000/s | 206 / 289, 206 / 287, 205 / 292 | 207 / 288, 206 / 287, 206 / 289 |
| Its validators' cores | 7.2, 7.4, 7.4 | 8.3, 7.9, 8.1 |
| `tessera` at 12,000/s, with checked histories | 343 / 594, 277 / 382, 277 / 380 | 324 / 517, 339 / 498, 311 / 466 |

`tessera` at 25,000/s fills that machine. Of six runs, cfd10999 had a p99 near 1 s in three and over 10 s in the others. Builds shortly before ba071d51 had 1.9 s in two, and turned 1 to 27% away in four.

## Lone blocks

A second count, with 12 ledgers, 40 validators and one marketplace at 30 bundles a second, gave 3.8 blocks and 1,650 messages for a bundle, and 130 ms of the validators' CPU for a block.
Votes were only 29% of those messages. Heartbeats, statuses and probes were 34%, and gateways' introductions and subscriptions 15%. With 6 ledgers, pairings were 28% of a profile: 12 for aggregators' audits, 7 for imports and 7 for quorums.

**The roofline.** A block has about 18 voters. Each must make two shares, verify a decision, execute, and handle some 15 messages, which is about 1.9 ms by [the earlier prices](block-roofline.md). So a block costs at least 34 ms, and the
900 blocks a second that 1,000 bundles need at the target's waits would take 31 cores before any gateway or opening. Removing waste can't reach that target on one machine.

| Change | Why | Its own count at 30/s, before and after |
|---|---|---|
| A *lone* block leaves its leader dormant. The leader beats only if a vote or the decision is overdue. | Each block woke 18 replicas for two seconds of heartbeats, steps, statuses and probes. | Heartbeats 181,000 to 68,000, statuses 104,000 to 65,000, pings 25,000 to 14,000 |
| The acknowledgment of a pull waits 3 s for later ones, then goes with any block, and gets its own after 6 s. | Nothing waits for it while the outbox is short. | Base chains' blocks of imports alone: 439 to 125 |
| An opened partition begins as sparse. | Its first blocks each promised another. | Empty joint blocks: 185 to 70 |
| A validator stops carrying an import once any wording of it is decided, and sleeps while it is the leader's turn. | Each region's proof has other signers. So no validator recognized the leader's entry, and each took 40 steps a second for up to 2.4 s. | Not counted |
| A last block's polka is passed on unchecked, like any other. | Five aggregators paid a pairing for what their regions believe by MACs. | Five pairings less for a block |
| A process remembers verified sums and decoded keys. | An import's proof is often the decision that the base chain has just verified. | Not counted |
| An opened partition's gap grows by three times the process's common delay. Three replicas a second measure that as they wake. | Each has too few polkas to see the queue that all make. | Not timed apart |

Together, in single runs of 20 s on 32 quiet cores, each build in turn and without link-time optimization. Waits are p50 / p99 in ms, and every history passed.

| Bundles a second | Build | Popular | Rare | First-used | Missed | Blocks | Messages | CPU of validators and gateways, s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 30 | Before | 245 / 1,385 | 420 / 604 | 1,022 / 2,111 | 0 | 2,277 | 988,000 | 302 + 66 |
| | After | 231 / 964 | 412 / 797 | 953 / 1,444 | 0 | 1,857 | 707,000 | 214 + 48 |
| 100 | Before | 3,578 / 18,186 | 9,273 / 26,264 | 17,187 / 29,196 | 0 | 7,319 | 2,917,000 | 720 + 156 |
| | After | 1,554 / 5,587 | 2,982 / 11,125 | 5,317 / 17,039 | 0 | 4,454 | 1,999,000 | 492 + 110 |
| 200 | Before | 18,514 / - | 33,210 / - | - | 768 | 10,204 | 4,870,000 | 1,222 + 270 |
| | After | 4,731 / 22,692 | 15,606 / - | 23,265 / - | 22 | 8,226 | 3,684,000 | 864 + 206 |

In the slow rows base chains made over half of the blocks, and openings repeated their votes at a fixed rate. These changes followed:

- A sparse leader's first import waits one block's gap for the other ledgers' and for the booking, which would otherwise wait as long for the next block.
- A new partition rests as soon as its first block is decided, and its early imports are tried again at that block.
- An opening's repeats, and its wait for a partner, grow with the patience.
- A base chain seldom promises another block after one with pulls, and spaces those out by its own delay.

They were not timed apart. A later build with them and with cheaper messages took 9.8 + 2.2 cores at 30/s, and popular bundles waited 880 / 3,275 ms at 100/s. With them alone, 6 ledgers took 104 s of the validators' CPU at 60 bundles a second, where the old build took 110 and 114 s at 30. Those runs were short of CPU on a busy machine.

**The price.** A leader that falls silent within a lone block, with its connections open, is replaced after the deadline for progress and not after 150 ms. A lost message is repaired a round trip and a margin later.
A gateway that doesn't follow a pull's destination shows it as an unfinished move for up to 6 s.

### Wrong guesses

- A leader that announced a late block took itself for deaf and handed off, since nobody had yet had a heartbeat to answer. A scenario that loses all votes found that.
- The common delay was first measured with ordinary probes. Under overload a late answer then made the prober vote against a working leader.
- Remembering sums was expected to remove nearly all pairings for imports. They were still about 4% of a later profile, since the leader's proof has the signers of its own region.

### Not built

| | Why |
|---|---|
| One aggregator for a sparse partition | Votes would fall to a fifth, but the way to a client would have five hops between regions in place of three. |
| Taking an import on the word of the process's own replica, whatever its signature | It would save about 4%. But a block with a false proof could then be decided, which changes a voting rule. |
| Checking several decisions with one final exponentiation | It would save about 5%, and only on workers that are already behind. |
| Lone blocks on base chains | It saves only at low rates, and every pull needs a silent leader there replaced at once. |

## What is left

[The manual](../docs/performance.md#many-ledgers) has the figures, which are far from the target.

1. **Votes are a third of all messages, and every member verifies every lone block's decision.** One vote for many partitions is the step that changes this.
2. **An opening costs several blocks' worth**, in signed openings, files and a bare first block. A run of 20 s on a new network has about one for every 8 to 23 bundles.
3. **Each partition has its own rounds of reads.**
4. **The hosts that are in the most ledgers lead and aggregate nearly everywhere**, so they starve first.
5. **An idle partition still takes 0.5 MB.** Much less needs [a dormant replica to be unloaded](workers.md).

## The manual's figures before convoys

These are runs of [`combinations`](../crates/bench/README.md#many-ledgers) for 20 s on 32 AMD EPYC cores. Each network was new, so the waits include every
partition's opening and every marketplace's first visit to it, and any retries. Nothing was missed, and every history passed. Cells are p50 / p99 in ms, with a row for each run.

```sh
benchmarks/measure --workload combinations --seconds 20 --check --audit-after 0 --network 12x40 --rate 30 --marketplaces 1
```

| Ledgers, validators | Marketplaces | Bundles a second | Popular | Rare | First-used | Cores in all |
|---|--:|--:|--:|--:|--:|--:|
| 12, 40 | 1 | 30 | 235 / 847 | 419 / 580 | 549 / 1,017 | 14 |
| | | | 234 / 1,391 | 416 / 604 | 553 / 1,170 | 13 |
| | | | 235 / 488 | 415 / 606 | 551 / 723 | 14 |
| | 1 | 60 | 252 / 1,111 | 499 / 1,243 | 650 / 1,330 | 21 |
| | | † | 356 / 1,231 | 736 / 2,335 | 1,154 / 2,365 | 22 |
| | | † | 359 / 1,698 | 747 / 2,707 | 977 / 3,080 | 22 |
| | 1 | 100* | 695 / 3,336 | 907 / 4,551 | 1,835 / 5,288 | 25 |
| | 1 | 200* | 1,878 / 10,838 | 4,448 / 18,727 | 6,672 / 23,544 | all |
| | 10 | 30* | 274 / 3,158 | 499 / 3,799 | 816 / 2,779 | 24 |
| | | | 272 / 3,056 | 473 / 3,609 | 876 / 4,616 | 25 |
| | | | 267 / 2,912 | 480 / 2,363 | 789 / 3,420 | 24 |
| 24, 60 | 1 | 10 | 280 / 2,486 | 582 / 2,269 | 596 / 2,269 | 9 |
| | | | 258 / 2,357 | 568 / 1,353 | 587 / 1,353 | 9 |
| | | | 279 / 1,490 | 568 / 1,123 | 575 / 1,123 | 9 |

The first three rows are of 0.5.0 at b259ffff, without link-time optimization. The others are of 0.4.0 at 78c59958, and weren't measured again.

\* These are of 0.4.0 at 6e405057, without link-time optimization.

† The host took 13 to 15% of the CPU.

A *warm* network has had 40 s of the same load before. At d3f85e15 and without link-time optimization, 12 ledgers are then prompt at 75 bundles a second, on 20 cores: popular ones wait 231 / 309 ms and rare ones 431 / 508. At 100 the p99s are 510 and 734. Those are medians of three runs of 15 s, with `--warm 40` added to the command above.
On the reference layout, 24 ledgers with 160 validators carry 100 bundles a second on 79 cores. Popular ones wait 242 / 391 ms and rare ones 449 / 592. Offered 300, they commit 225. [The journal](where-the-time-goes.md) has each stage of those single runs.

The target is a p99 of 400, 600 and 900 ms with 12 ledgers at 1,000 a second, and is far off, since [nearly every bundle has blocks of its own](sparse-partitions.md).
