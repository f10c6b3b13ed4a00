# A partition that the partner hasn't used counts as an outage

**Found by** testers, which are models, with `stocking-unused-partition-stalls` and `statement-waits-for-first-booking`.

**Cause.** Only the stocking ledger opens its side, so all its blocks are solo, and nothing settles.

**Not fixed.** The first script passes since [policies cost less and closures are held back](news-of-pools-uses-up-solo-quota.md), but that only moves the stall to a larger import. The statement still waits.

Three mends were argued, and none was built. Opening the partner's side needs a proof between base chains, and spends the partner's openings. Snapshots of one side before the first joint block change what a merge must verify. Keeping the stock on the base chain until then makes reads and moves in the partition miss it.
