# A gateway's first visit, and what following costs

## Problem

With 12 ledgers a combination's first booking took 1,059 ms at the median, where one that pulls took 422. Ten marketplaces at 30 bundles a second filled 32 cores, and bookings then waited for many seconds.

A trace of every message on 6 ledgers with 20 validators showed why. With ten marketplaces, 70% of the messages went to or from gateways. A first booking waited for all of these in turn:

1. Two syncs for its gateway's new folder, before any pull left.
2. The pulls, and the decision on their imports. Validators show a partition to nobody before that.
3. A status from the leader, and up to 500 ms for proposals that couldn't bring the first blocks.
4. Fetches from a random validator, and a round of reads.
5. Its own four trips.

## What was done

| Change | What it gained |
|---|---|
| A first booking goes to all validators once its pulls are executed. They keep it, and whoever leads orders it after the imports. Its gateway fetches from a neighbour at once, and syncs nothing first. | First-used went from 972 to 546 ms at the median. The parts weren't timed apart. |
| A subscription lasts while its follower is served. Only one that has waited in vain renews. | On the small network, base chains had 11,365 renewals and now under 50. Their statuses fell from 13,202 to 1,146. The first of those runs was the more starved. |
| All of a gateway's keys go in one message, which is signed once for each partition. A follower that waits for admission isn't called unknown at each question. | With one marketplace, `introduce` fell from 78,000 messages to 10,000 at most. |
| While a ledger's batches are slow, fewer of its partitions may have new bookings. A booking that waits for a slow opening pulls no more. | At 200 a second, the median of all bundles fell from 6.9 s to 2.2 s, together with the changes above. |

These are runs of `combinations` for 20 s with 12 ledgers and 40 validators, in turn on 32 quiet cores, of 00a7d480 and 6e405057. Cells are p50 / p99 in ms, and include the clients' retries.
Nothing was missed, and every history passed.

| Marketplaces, bundles a second | Build | Popular | Rare | First-used | Cores of validators + gateways |
|---|---|--:|--:|--:|--:|
| 1, 30 | before | 231 / 761 | 415 / 810 | 972 / 1,238 | 9.8 + 2.2 |
| | after | 233 / 509 | 418 / 570 | 546 / 723 | 10.6 + 2.3 |
| 1, 100 | before | 880 / 3,275 | 1,087 / 5,325 | 3,441 / 10,248 | 20.7 + 4.8 |
| | after | 695 / 3,336 | 907 / 4,551 | 1,835 / 5,288 | 20.7 + 4.6 |
| 1, 200 | before | 5,644 / 19,841 | 12,927 / 27,017 | 20,857 / 33,145 | full |
| | after | 1,878 / 10,838 | 4,448 / 18,727 | 6,672 / 23,544 | full |
| 10, 30 | before | 280 / 3,232 | 522 / 2,533 | 1,211 / 5,005 | 15.7 + 8.6 |
| | | 297 / 4,649 | 598 / 3,795 | 1,343 / 7,746 | 16.2 + 8.9 |
| | | 283 / 3,537 | 709 / 4,215 | 1,330 / 6,578 | 16.0 + 8.8 |
| | after | 274 / 3,158 | 499 / 3,799 | 816 / 2,779 | 15.9 + 8.4 |
| | | 272 / 3,056 | 473 / 3,609 | 876 / 4,616 | 16.0 + 8.5 |
| | | 267 / 2,912 | 480 / 2,363 | 789 / 3,420 | 15.8 + 8.5 |

The price is 9% more blocks and a third more heartbeats in the first row. The booking's block comes right after the import's, which in a trace made the leader promise a further one.

## Options that weren't taken

None of these was measured.

| Option | Why not |
|---|---|
| Admit a follower once its import is executed, and let it send the booking then | That is nine trips, and shows blocks on the word of an undecided one. |
| Send the first booking only to the leader | Its gateway learns the sets and the term too late. |
| Have validators survey the stocked holders for each search | Every search would take a round trip for ever, to save one introduction. |
| Spread a marketplace's introductions out | The work is the same, fewer share a block, and `elsewhere` would miss stock meanwhile. |
| Leave decisions unverified where a gateway awaits nothing | Local reads and feeds would be seconds old before it saved anything in a sparse partition. |
| One window of work for all partitions | Blocks cost the time here, and not bookings. A dark ledger would also use up everybody's window. |

## Wrong guesses

- Renewals and introductions were taken for what ten marketplaces cost. With 9% fewer messages the CPU is the same. Ten make 3,400 blocks where one makes 1,800, and have 26 gateways in place of 5.
- An unknown account's batch was first called early. The simulator showed that its gateway then offers it for ever.
- A dormant follower that renewed what a break had taken kept calling a dead validator.
- Growing the number of partitions by a quarter, and cutting it only after two slow spans, let waits reach 1,240 ms in the model of its test.

## What is left

- **Ten marketplaces cost twice what one does.** Their first searches still introduce each to every stocked partition, which fills the machine for 7 s and sets the p99. Each gateway verifies every decision of those.
- A first booking guesses era 0. In a partition that has been solo it is signed again once its gateway has caught up. One with a cap, or with `require_overlap`, always waits for that.
- Overload turns no reads away, and nothing until slow batches have finished for a second. The waits of accepted bookings weren't measured apart from the retries.
