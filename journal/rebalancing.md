# Following demand between partitions

**Problem.** Train bundles are refused as sold out while rooms sit unsold in `air+hotel`. Refusals aren't part of any
read, so the only sign of demand is sales, and a partition that has run out shows none.

**Options.** Levelling free units whenever a partition is empty halves what the others hold in each round, so the last
of 200 rooms arrives after many rounds, or never. That was not built. The rebalancer polls `search` on its gateway's own
replica, which costs the validators nothing.

**Which pools to read.** A sweep of 1,024 pools a round passed every test on a small inventory, and was blind on a large one.
So the feed gained the cursor `now`, and names the pools to read; the counts still come from `search`. Among 250,000 pools,
with the rushed pool last in the sweep, 200 rooms sold in 22.1, 22.4 and 22.1 s with the sweep alone, and in 0.90, 0.89 and
0.89 s with the feed, taking turns. The sweep stays for pools that sold out before the start.

**Choice.** Each pool and partition has a count of recent sales that halves every two seconds. A partition whose free
units are no more than that count is offered eight times the count, and if the offers exceed what is free, the pool is
divided in their proportion. So a rush from one side takes everything in one or two rounds, and a trickle moves nothing.
A round waits for its moves, because a unit on its way is counted nowhere.

**Measured** with a test-profile build on `small` with WAN delay, on 32 shared cores at a load average of about 330.
A hundred clients over five gateways each booked one room with a train, again and again.

| Rooms in `hotel+rail`, `air+hotel` and `hotel` | Seconds until all 200 were sold, each once |
|---|--:|
| 67, 67, 66 | 0.78, 0.84, 0.80 |
| 10, 90, 100 | 0.99 |
| 1, 99, 100 | 1.24 |

**Limit.** When fewer units are left than there are partitions and nothing has sold for a few seconds, they go to the
partitions that have sold the most. Demand that appears elsewhere can't be seen.
