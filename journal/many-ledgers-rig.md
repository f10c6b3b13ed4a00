# Measuring many ledgers, a flash sale and a checkout

**Problem.** The next target is 24 ledgers with about 1,100 combinations in use, and the generator knew three ledgers, two partitions and one
account for each region. It had no shared pools, so it never pulled. The measure must also stay the same while the network changes under it:
today most combinations have no partition, and later they will open by themselves.

## Decisions

- **A ranked list of combinations.** Drawing each leg's ledger independently makes the number of combinations in use grow with the length of the run.
  Instead all combinations of up to four are ranked once, by their ledgers' sizes and by luck, and the first 1,100 × (ledgers / 24)^2.25 are in use.
  The target has 50% of bundles in 30 combinations and 90% in 190. Plain Zipf gives 53% and 77%, and (rank + 30)^-2 gives 51% and 89%. (rank + 43)^-2.3 gives 50% and 90%.
  With a ledger's appeal at rank^-0.8, and larger bundles discounted, only 2% had four ledgers. With rank^-0.7 and no discount it is 5%, and the largest ledger is in 60%.
- **An unserved bundle is counted and not sent.** Sending it would make the rare p99 infinite on any present network. Drawing another in its place would keep the
  rate, and hide that the mix had become easy. The generator finds them by reading from each partition, so it has no rule of its own on which exist.
  That rests on a read of an unopened partition being answered, once partitions open by themselves.
- **Pulled bookings are told by their units.** Each partition is stocked from its own span of numbers. A flag in the outcome would have been exact, but it
  would change the API for a measurement, and 0.3.0 could not be measured with it. A booking that takes a unit which another has pulled and freed counts as pulled too.
- **Blocks are counted by their leader.** Every replica already counted the blocks that it executed, but that sum depends on how many follow a partition. The new
  counters have no label for the partition: about 40 kinds of message in a thousand partitions would be 40,000 series in each process.
- **The largest marketplace has a gateway in every region.** Dealing ten marketplaces one gateway each would have put 68% of the load in the most central region.
- **The last reads wait 61 s.** Before that, the checker must allow that a missing unit is on its way. With the wait, removing one unit from one closing read of a real history was reported as a violation.
- **One source for all trips with holds.** `rush` had the life of a booking, from hold to payment to cancel. The three new workloads give that source their own wishes.
- **The sale's tags change with the third of the run**, so the comparison with the calm needs no second run on a machine whose noise has changed.

## First runs

These show that the rig works, and are no measurements: they used a development build, on 32 shared cores with a load average of 70 to 260.
All had WAN delay, and every history passed. Waits are p50/p99 in ms.

| Run | Unserved | Figures |
|---|--:|---|
| 6 ledgers, 20 validators, 100/s, only the genesis's 12 partitions | 63% | Popular 325/557, rare 872/1,316. 299 bookings made 698 blocks, a third of them empty, and 134,000 messages. |
| The same with all 49 partitions | 0% | Popular 1,466/3,932. Rare ones took 18.7 s at the median, and 25 of 193 had no answer in 30 s. |
| The same with 16 partitions, on 0.3.0 | 34% | Popular 591/1,388, rare 1,900/2,943 |
| `checkout` on `small` at 300/s | | Holds 295/471, confirmations 296/482 |
| `flash-sale` on `small` at 60/s | | Payments 203/293 before and 188/323 during; bystanders 234/300 and 235/313 |

## What went wrong, and what is open

- Adding 37 partitions to six ledgers took 7.5 minutes, and the 49 then used four cores with no load on them. The rig's own test adds only one.
- Few validators force much overlap. 12 ledgers on 40 validators share some in 60 of their 66 pairs, 24 on 60 in 255 pairs, and 64 on 100 in 1,914. A genesis makes a partition of
  each such pair, so the last two are out of reach until it makes only base chains.
- Several generators each have their own first booking of a combination, so a merged `first-used` has later ones mixed in.
