# Judges that had been loosened

Each of these was changed after a seed had failed, and then excused more than that seed's case. A model that wrote none of the code
narrowed them. None of the narrower judges found a fault of the product: the fixed seeds pass, and so did 2,600 fresh ones, of which 300 have a ledger that joins and 300 small limits.

A *bug* below was planted in the product. A *lie* was planted in what the judge is shown, only where the old judge would have passed it.
Several were planted at once, and a run ends at its first failure, so the counts are lower bounds.

| Judge | Now | Planted, and caught in |
|---|---|---|
| Floods (1675261) | A gateway sends the victim's batch until it is committed, and the limit holds on that chain too. A second flood meets a leader that is cut off, and each new leader is handed both accounts' batches. | Bug: a new leader's queue is first come, first served for 0.5 s. 1 of the 192 fixed seeds, and none before. |
| Moves that are put off (ad83342) | Only units that a booking still held count, and only partners' orders since the last block that every chain has. | Lie: a move is put off. 28 of 192. |
| The way home (5fa7186) | Every round of moves is judged. They are repeated after a late pull too, so in the end no pulled unit is excused. A hold may stay away only for a block that touches it, its original or its replacement. | Bug: no hold lapses while any record is unsettled. 2 of 900, and none of the fixed seeds. The old judge passed the one that it was given. Nothing was planted for the pulls. |
| Rules that come ahead of units (ea33aee) | Only the versions that a sender of that pool's units or quota had. | Lie: a refusal for a cap. 24 of 192. |
| `overlap` reads (3ffe65d) | A hold reads as expired only if it had lapsed in a block that the reader's replica had decided. | Lie: a hold is expired. 1 of about 450. |
| Queued revocations (f02cc72) | An order waits at most one block for each earlier revocation of a pool by its own ledger, and only in the partition that is old. Within that, the product still says which block it is. | Bug: in old age an order waits for every sixth block. 19 of about 450. The old judge passed five of the first nine. |
| `sell_a_unit` | Only `sold_out`, and only if every free unit was pulled. | Lie: `sold_out`. 1 of 192. |
| `check_feeds` | Pruned feeds are compared too, but for the moves that may be pruned. | Lie: a change is missing. 3 of 192. |
| The quota of an exhaustion (a44e4be) | It still grows with what a ledger was charged, but that must fit the blocks that were made. The longer deadline stays, since it is for the adversaries' own sending. | Bug: a block is charged 80 KiB for 4. 12 of 192, and none before. |
| `chimera check` | A cap excuses `sold_out` only on a leg where some option may lack units. | A history in `violations/sharing.rs`. |

Three tests ran one seed each, and asserted only that it passed. The flood's case is now the path `FloodOnFork`, which the fixed seeds must reach. The other
two are direct tests of the inventory under their old names, and each fails with the code that it guards switched off.

## What failed

The first new flood went through one gateway for both accounts. A leader keeps one sender's entries in order, so the victim rightly waited for
all 16 batches. The first bound on charges forgot that solo quorums cost something too.

## The fault runs that had been repeated at a lower load

`chimera faults --wan --loss 1 --wide` with seed 801001, and with `--drills` and seed 801002, ran once more on 02daa21, while other work kept the load
average at 200 to 360 on 32 cores. **Both failed again**: a bundle in the partition of all three ledgers got no answer for 30 s. Their 255,000 lines had no violation.
