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

## What is left

[The manual](../docs/performance.md#many-ledgers) has the figures, which are far from the target.

1. **A block of a shared partition costs the whole network about 50 ms of CPU.** The target's 1,000 bundles a second need some 900 blocks a second, which is more than 32 cores. One vote for many partitions is the step that changes this.
2. **A pull makes a block to acknowledge it**, with a pairing for every voter. That is a fifth of all blocks. Acknowledgments could wait for the next transfer.
3. **Votes go to five aggregators, and each audits twice** when no block follows. A sparse partition could do with one.
4. **A gateway renews its subscriptions twice a second in each awake partition**, and each renewal brings a status. The lookout could do that for all.
5. **A marketplace's first searches introduce it to every stocked partition at once**, so ten new ones cost more than their bookings do.
6. **A first booking waits until its gateway has caught up with the new partition.** It should go with its pull, as later ones do.
