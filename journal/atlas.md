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
