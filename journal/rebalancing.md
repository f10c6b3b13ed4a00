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

## Stays

On a resort's real stays ([the data](pulls.md)), the above made things worse: it moved single nights, so no partition had a room for a whole
stay, and 362 guests were refused where a fixed split refused 264. These rules for moving a room with all of its nights were tried offline.

| A room moves if this many of its source's rooms are untouched | None | One | Two | Half | Three quarters | All | Never moves |
|---|--:|--:|--:|--:|--:|--:|--:|
| Refused of the stays before September 2027 | 265 | 283 | 264 | 258 | 269 | 280 | 264 |
| Refused of the later stays | 1,994 | 2,492 | 2,375 | 2,224 | 1,940 | 2,116 | 1,975 |

Every rule lost on one of the two sets, since a room that leaves a side which also sells is missed there later. So a family of pools now moves
only from a partition that has sold none of it, to one that has sold half of its own. With demand from one side, that cut refusals from 840 to
327 in the model. On a running network with demand from both, it moved nothing, and 260 and 261 were refused against 257 without it. The
order in which concurrent bookings arrive accounts for that much.

No rule that can't see the future is harmless on every input: demand that begins on the idle side after its rooms have left is refused.

### Noise or a cause

Five more runs of each kind, in turn, refused 260, 260, 261, 260 and 260 without the rebalancer, and 262, 260, 262, 261 and 260 with it. It made no move in any. Stays that go through
five gateways reach their partition in another order each time. Through one (`--gateways 1`), the counts were 264 and 264 without it, and 264 and 265 with it, the last
at a load average of over 200. On all 15,393 stays both refused 2,274, again with no move.
