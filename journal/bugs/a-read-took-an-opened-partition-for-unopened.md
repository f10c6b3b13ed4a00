# A read took an opened partition for an unopened one

With several marketplaces, the checker found `latest` reads of height 0 after a booking at height 12, and units that were in no partition.
A base chain tells a gateway only of the partitions that know its account. The gateway took "doesn't know me" for "hasn't opened", and so showed nothing of what rivals had booked or an operator had stocked.
Every test of openings had one marketplace, whose gateways also held the operators' keys.

| Option | Why not |
|---|---|
| Answer from the base chain unless it names the partition as a holder of that pool | The units are right, but the height still goes back. |
| Have a quorum of validators answer the read | They answer at different heights, and searches and `local` reads would need the same again. |
| Show a side to every account of its ledger | A block's public part has the partners' pools too. |
| **Have the base chains introduce the account, and follow** | Chosen. It costs a block on each base chain, once, and may open the sides that others had not. |

A search that joined every holder would soon follow everything. So base chains also publish which partitions an operator has stocked, and a search joins only those. Free units elsewhere go home within 10 s.

The gateway tells an open side by the base chain's channels, which every gateway is still shown. If those are hidden, it needs a quorum's word on the one partition instead.
