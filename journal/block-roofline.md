# A block's cost beside its roofline

**The problem.** On one machine the base chains took 6.7 of the validators' 20 cores for 8% of the bookings, nearly all of it a fixed cost
for each block. The aim was to halve that cost for a voter. **It was missed:** three changes took off 2 to 5% in all. The roofline
below shows why, since a voter's least cost is half of what it spends. Fewer blocks were what helped; see [one machine](one-machine.md).

## Method

The network was the first 30 validators of `tessera`'s hotel ledger, each in all three ledgers, with WAN delay and `--block-interval-ms 32`.
It ran `holiday` at 4,000/s, so a base chain's block had about five bookings. `perf record -a -g` sampled 4 s of a build with frame pointers and no LTO,
on 32 Zen 5 cores that were also compiling. Threads were told apart by their CPU time and wake-ups. The logs were in memory, so syncs are missing.

Such a machine's speed changes by a tenth from one minute to the next, and the first comparison, with the builds in turn, showed a loss
that wasn't there. After that **both builds ran at the same time**, as two networks under one profile.

## The roofline

The costs of the primitives are those that the profile shows, and a sync's is from [the log](log.md). Times are in µs for one block, with 20 voters.

| | Each | Standby | Voter | Aggregator | Leader |
|---|--:|--:|--:|--:|--:|
| BLS shares | 150 | | 300 | 300 | 300 |
| Sums of shares | 50 | | | 100 | 100 |
| Pairings: a verdict in 0.8 s, a polka in 32, and the leader's of each decision | 1,200 | 70 | 70 | 110 | 1,240 |
| Ed25519: the proposal and five gateways' batches; the leader checks each batch | | 115 | 115 | 115 | 300 |
| Executing and hashing an almost empty block | | 100 | 100 | 100 | 100 |
| Sends, with the kernel's delivery on loopback | 13 | | 130 | 250 | 350 |
| Receives | 6 | | 12 | 240 | 300 |
| Wake-ups | 20 | 5 | 40 | 160 | 260 |
| **The least, without syncs** | | **290** | **770** | **1,380** | **2,950** |
| Syncs, with their wake-ups | 140 | | 280 | 280 | 280 |

The MACs of a block take about 30 µs, and re-encoding a small one less than that.

## The profile

With the changes below, and with reads and heartbeats, which the roofline leaves out:

| µs for one block | Standby | Voter | Aggregator | Leader |
|---|--:|--:|--:|--:|
| BLS | 72 | 378 | 570 | 1,703 |
| Ed25519 | 115 | 128 | 127 | 316 |
| Execution | 104 | 158 | 169 | 206 |
| Sends and receives, in the kernel | 6 | 209 | 682 | 1,352 |
| Sleeping and waking | 38 | 159 | 417 | 624 |
| The transport, with TLS | 19 | 240 | 625 | 1,033 |
| The replica and its driver | 183 | 596 | 1,269 | 2,436 |
| **All, without syncs** | **538** | **1,867** | **3,859** | **7,670** |

The excess has no peak. After the signatures, the largest function is the allocator's at 5%, and nearly all of that is one load that misses the cache.
Functions of a few instructions take 5 to 10 µs a block. Hundreds of threads share 32 cores, so each wakes on cold caches, and an
idle partition's turn costs 160 µs. The cost follows the lines of code and data that a wake-up touches, and not the instructions.

## Attempts

| | Change | Result |
|--:|---|---|
| 1 | Votes, authenticated polkas, questions, answers and finished syncs no longer cause a whole turn. Relays pass a proposal on in the bytes that it came in. | Kept. Measured with the next. |
| 2 | Members, weights, regions and leaders are looked up in flat tables, with no allocation. | Kept. With the first: an aggregator 4,285 to 3,792, a voter 2,069 to 2,016, and a standby the same. All validators together: 2% less on base chains and 5% on the shared partitions. |
| 3 | An allocator that hands out the last freed block first, which should be in the cache. | jemalloc: 1 to 2% more than mimalloc. glibc's showed no gain in one run on an overloaded machine. |
| 4 | Zeros ahead of the log on one host, so that a sync writes no extent. | 45 validators of equal weight with a real disk, on Zen 3: 19.6 cores against 19.5, and p99 559 ms against 482. |
| 5 | A leader verifies only the highest of the decisions within 30 ms. | It was in the measurement of the first two, where blocks were too far apart for it to act. With it, a validator refused two blocks after a planned handoff in one scenario. It was dropped, and the cause wasn't traced. |

## Wrong guesses

- **Reads were thought to be a third of the cost**, by their count of messages. Without any, a voter's block cost 1,693 µs for 1,800, and an aggregator's the same. So
  one round for a whole region, or for all partitions, would save a twentieth at most.
- **Empty turns were thought to be a quarter of a voter's cost.** Most of a voter's wake-ups are proposals and heartbeats, which need their turn, and the
  first input after a sleep pays for the cold caches whatever follows it.

## What is left

A vote goes to five aggregators. Adding the votes up in their own region first would cut a block's 200 vote messages to about 70, which is a tenth of its cost
by the figures above. But the leader would no longer hear each voter, and an aggregator would have to choose how long to wait for its slowest. It wasn't built.
