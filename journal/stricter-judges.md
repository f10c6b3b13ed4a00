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

## A second pass

Another model found three judges wrong, and gave the adversaries five more tricks. Counts are lower bounds again.

| Judge | What was wrong | Now | Planted, and caught in |
|---|---|---|---|
| Queued revocations | Age closes a chunk in every partition, so two revocations of pools use up a block anywhere. With five times as many of those, the old judge failed 1 of 150 old runs, which the new one passes. | Outside the old partition, one block for every two. | An order there waits for an even height: 9 of 40 old runs. |
| Floods (34487dd) | A victim rightly waits behind its own gateway's backlog. That commit avoided the case. | Floods overlap again, and a third follows at once. Each batch of the backlog has the victim's limit of two. | First come, first served: 7 of 32 runs that went straight to the floods. A new flow starts behind: 10 of 32. |
| Charges | It forgot that each proof in a block is charged (seed 90000294). | 8 KiB for a block in place of 16, and 10 for each proof. | 80 KiB for 4: 21 of 24 runs of sabotage, as with the old judge. |

The first judge of overlapping floods allowed one batch of the flood for each of the backlog, in sum. Two throttled accounts drift apart, so it failed correct runs, even with one batch more.

| Fix switched off | Caught in |
|---|---|
| The limit on an extract's records | 14 of 192 |
| Vouchers for a snapshot; only their second fix | 36 and 34 of 192 |
| A third must report a shared key; an unknown one; only own ledgers count | 22 of 96, 45 of 192 and 20 of 128 |
| The validators' room; dropping from the flood and not the newest entry | 26 of 192 and 10 of 96 |
| One wait for all verdicts | 5 of 96 |

Two judges that had been shown only with lies now met bugs. An empty solo move that says `unsettled` failed 7 of 128 runs, and a hold that reads as expired too soon 162 of 192, though in ordinary reads. Nothing was caught for late pulls.

## A third pass

Testers (models) found that the second pass had excused too much, and a third model narrowed it. Each bug was planted in the product, and the same seeds then ran under both judges.
The runs went straight to the phase in question.

| Judge | What it let pass | Now | Planted bug | Before | After |
|---|---|---|---|--:|--:|
| Queued revocations | Revocations of pools that had long been carried out still excused a wait, and so did six days, which close no chunk. A validator's word on single revocations was taken in every old run. | Only those that no committed block has finished count, both when the order comes and in each block that passes it over. The word is taken only then. | In old age an order waits for an even height. Three pools were revoked first. | 0 of 64 | 15 of 64 |
| Floods | The flood at a leader that is cut off mostly met a backlog, and so had the weaker limit. Batches in a block with one of the backlog weren't counted. | The first two floods find the gateway idle again, and two more overlap. Batches behind one of the backlog count. | A new leader's queue is first come, first served for 0.5 s. | 28 of 128 | 34 of 128 |
| Charges | Any entry but a batch could cost 10 KiB, although an import with one quorum costs half of that. | 6 KiB for a block and 5,000 for each pairing. That is below the first judge's 16 KiB up to two pairings, and a third really costs more. | Work is charged three times. | 0 of 128 | 1 of 128 |
| A pull behind the moves home | Pulls were sent only in storms and lived 8 s, so hardly any came that late. | One is staged, and the fixed seeds must reach `PulledBehindMoves`. | A move of all leaves units that have just been pulled. | 3 of 192 | 15 of 192 |
| A pull that has run out | No judge looked at its date. | It must be served within its life. | It is served at any time. | 0 of 192 | 8 of 192 |

No bug was found that only the narrower judge of floods catches. The judge of charges is still coarse: it allows 512 KiB for quorums, as it always has, and work that was charged twice passed in all 128 runs.

In its default scope, `chimera check` let any limit excuse a smaller option. A history alone can't refute that, since the same lines are right if another client has used the limit up in other pools.
But nobody comes between outcomes that follow each other in a block. So it now flags the booking if its account goes on to book the difference there, and lists it as not judged otherwise. `chimera faults` and the benchmarks use `--scope all`, which never had the gap.

### What failed

- The first judge of revocations counted only decided orders. A base chain begins one in the very block that orders it, so 10 of 160 correct runs with many revocations failed.
- Only a backlog's first appearance was meant to count. But a gateway that skips blocks with a snapshot offers committed batches again, and the victim rightly waits behind them. The second pass's judge didn't know that either.
- In 1 of 1,500 runs, a merge made the victim's batch stale while its gateway's backlog filled the account's room at the leader. The new batch was turned away, and offered again 0.7 s after the backlog's end. Such a run is judged up to that end.
