# The atlas: a refusal visits few of a pool's holders

**Problem.** A refusal, a search and a check hopped through every partition that had ever been told of a pool, each request for itself. With 298 of those, the losers of a rush waited a minute, and a gateway refused 48 bookings and answered 32 searches a second. A search of any pool also copied all of the base chain's channels, and so did the first glance of each pull.

**Choice.** A gateway keeps an *atlas* for each ledger. For a pool with more than eight holders it lists those that can't be passed over, and the old logic visits just those. So everything unusual is still judged where it was. These options were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| How a holder is looked at | One round of visits for all waiting requests | It wakes every replica twice a round, and a `local` search would wait for it or miss a cancellation that its client has seen. | The holder reports whenever a block stirs a watched pool, before any client hears of that block. |
| | Dropping a holder once all its units have come home | In a rush they are booked, and never come home. | |
| What is kept | Running totals of all pools | A gateway may mirror millions of placed pools. | Bare, unsettled or stocked, for pools that a request has named in the last minute |
| Closures and rules | Counting them in | Every change of policy would have to be reported, also a stale one. | A closed unit keeps its holder stocked. |
| Freshness | A read in each replica | As above | One [round with no replica](one-round-of-reads.md), by this ledger's word alone, so a dark partner doesn't matter |
| Moving units | Comparing whole channels | Other pools keep them busy. | For each holder, the last transfer either way that may have had this pool. Counts only grow, so one that has arrived is never looked at again. |
| Holders that the gateway doesn't follow | Each booking counts the validators' words | That is a count for each holder and validator. | One count serves all, until the base chain stirs the pool. |
| The first second of a rush | Visiting the unsettled holders | 1,800 losers would each visit 200, and try to take the winners' rooms. | They wait on the base chain. |

A bare report needs more than an empty pool. No uncommitted block may touch the pool, the replica may have no rival block, and no hold there may be overdue. Presumed holders report like any other.

Three smaller changes came with it. A mirror noted each pool that a block had emptied together with each of that block's destinations, which was their product, and now notes their sum. The list of holders has a summary for each 16 partitions, since a pool shares its words with 127 neighbours. And a booking that waits for its pull's block no longer has a timer of 25 ms.

## What it gains

These are single runs of `benchmarks/pull-funnel` in the profile `quick`, on six cores of a machine with a load average of 70 to 180, so two runs of one build can differ twofold. Each cell has 298 partitions, and then 4. The third column also has the gateway's searches on the calling thread, lazy verifying and the crew, which were built meanwhile.

| | Before | The atlas alone | With the summary of holders and spaced rounds | With refusals in one round, and no stale pace |
|---|--:|--:|--:|--:|
| A rush's losers, median in ms | 58,519; 550 | 2,594 to 9,670; 577 | 1,625 to 3,689; 441 | 5,038; 513 |
| Refusals a second | 48; 3,701 | 966; 3,426 | 1,167; 5,741 | 990; 3,896 |
| The gateway's ms for each | 21.8; 0.31 | 0.91; 0.28 | 0.92; 0.23 | 0.82; 0.28 |
| Searches of that pool a second | 32; 22,377 | 9,705; 20,554 | 23,965; 26,023 | 17,838; 23,252 |
| Searches of a pool with no holder | 3,468; 36,972 | 9,368; 28,044 | 22,746; 41,085 | 17,037; 43,939 |
| `latest` checks a second, 100 at a time | | 672; 1,108 | 260; 1,107 | 729; 1,088 |
| Refusals by a marketplace that follows one holder | | 5,266; 4,470 | | |
| Bookings of placed stock a second | 2,648; 16,733 | 1,339 | 3,127; 18,457 | 1,546; 20,700 |

The marketplace that follows one holder books in one partition, and its refusals cost the same with 298 holders as with 4. So what is left in the other rows is not the holders. With 2,000 bookings in flight in 298 partitions, a block has two or three, and costs each validator 1 to 1.3 ms on that machine. Placed stock suffers as much. A rush needs two blocks in each partition at least, one to tell it of the pool and one for its refusals.

[The timings](../docs/internals/timings.md#a-rush-from-many-partitions) have `benchmarks/rush`. With the atlas alone, on eight starved cores, that overloaded the network, and losers waited 4 to 7 s at the median. With the third column's build they wait 0.6 s. Other traffic's p99 rises by 11 to 24%, where the aim was under 10%, and its median by 60 to 80 ms. On those eight cores the last build's losers still waited 3 s, and the others' p99 rose by 261%.

## What went wrong

- **Waiting had a cliff.** At first every booking visited all unsettled holders once it was 3 s old, and a round ended after 500 ms whoever had answered. By reading, either turns a slow second into the old stampede, and one rush took 9.7 s. Late bookings now take turns, and a round goes on while more than a few are missing.
- **Each round sets off a block in every partition that waits for it.** So rounds are spaced by the number of those, up to 256 ms, and fall on multiples of the clock. That wasn't timed by itself, and the closed loop shows no gain from it. A lump may also be what delays other bundles in its convoy.
- **Checks took 495 ms on an idle network.** A replica's row keeps the pace of its last own read, which was from the rush, and a round with no replica waited for the slowest of 298 such rows. It now goes by the rows' fixed step.

## What is left

- A partition's first refusal of a pool could go along with the news of that pool, as a booking goes with its pull, which would halve a rush's blocks.
- A refusal still has its own partition confirm a read, although the round has confirmed that for one ledger.
- A pool with a cap needs a count from every holder. A validator keeps no atlas for the searches that it serves.
- A search or a check visits each holder that has unbooked units, closed ones too.
