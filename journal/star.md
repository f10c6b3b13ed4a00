# A ledger's channels as a star

**Problem.** Each of a ledger's partitions had a channel to each other. Units could then reach any partition without the base chain's knowledge, so all had to hear of every pool. A dark airline held up the cancelling of
trains that it had never sold. Retiring a pool or changing validators took blocks by the square of the partners, and the 33rd partner was refused.

**Choice.** Under rules 4 all that siblings send each other passes through the base chain, in the block that imports it. So the base chain knows each pool's *holders*, sends them its policy ahead of the first unit, and
tells only them of changes, revocations and the retirement. Refusals and searches look only at those.

## Options

Small exhaustive models of one or two units ruled several forms out before any code was written.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| When a partition stops being a holder | When it says that it is empty | The next unit may be on its way, and its booking outlives a revocation. | Never, until the pool is pruned |
| | When its units are home | Safe only if a later policy replaces the first, and ours never reopens a unit. | |
| Whose word makes a `sold_out` | The holders when the booking came | A unit can leave for a new holder before the base chain is looked at. | The holders in that very look, with the channels' counts |
| What is on an old channel at the upgrade | Drop it | A unit is lost. | It arrives there, and one last fence follows |
| | Send it again by way of the base chain | A block that is locked already imports it too. | |
| How a move's arrival is known | By the base chain's count | The source can't know it when it signs the outcome. | Both siblings count their moves, on from the old channel's numbers |
| New networks | A genesis format that has no channels between siblings | Clients of 0.3.0 couldn't read it. | They drain theirs in their first blocks, so every test does too |
| Holders at the upgrade and after a recovery | A bit for each pool and partition | One block and its extract would grow with both. | One number for each partition: it holds all pools below that |
| A new holder's part of a cap | A new round | It stops the pool's sales everywhere until all have reported. | None, and it pulls one. Only an unshared pool's first holder begins a round, as before |
| Turns to gather a cap | By a partition's place among all | It no longer knows its siblings. | One turn in three, by its number. Two may share theirs |

## What the tests found

`tests/inventory/star.rs` plays random moves, pulls, closures and rules, with the upgrade, recoveries and rollbacks of any partitions at any moment. It passed 4,000 cases of each of its two kinds. The simulator runs only
rules 4, so it drains empty channels but has no upgrade with units in flight. The fixtures of 0.3.0 have one.

- A new holder must be told that a cap's round is open, or it drops its first grant. Adding that to every policy was wrong: a partition that was being welcomed then opened with nothing, and lost its real part.
- The simulator moved units to a partition whose channel the base chain hadn't opened yet. The source can't know that, and a closed channel may be begun anew, so the base chain keeps such units. The move is then certified
  and never arrives. Gateways therefore look at the base chain first, and answer `overloaded`. Only an operator who signs batches with another program can still get there.
- A bug that reading shows the mesh to have too: a base chain went back to a backup, with a closure still in its outbox, and learned from one partition that the units had been reopened. Another partition then got the
  closure, and kept it for good. A recovery now drops that channel's transfers.
- Any congested channel held up every closure and revocation. Now only a holder's does.

## Figures

`benchmarks/channels` then counted the blocks of all partitions together, on networks with one validator and a partition for each pair of ledgers, and of three ledgers also one for all. The pool is in one shared partition. Each figure is one run.

| The hotel's shared partitions | Close and retire a pool: 0.3.0 | The star | Change the validators: 0.3.0 | The star |
|--:|--:|--:|--:|--:|
| 3 | 29 | 8 | 30 | 17 |
| 8 | 81 | 8 | 158 | 38 |
| 12 | 178 | 8 | 339 | 55 |

It also times lone transfers on the `small` network with WAN delay, through the first gateway. These are the medians of twelve, in milliseconds, in three alternating runs. The star was a development build and 0.3.0 a release,
with their data in memory, on 32 shared cores at a load average of 230 to 340.

| | 0.3.0 | The star |
|---|--:|--:|
| A move from the base chain | 269, 266, 263 | 265, 274, 268 |
| A booking that pulls from there | 276, 273, 281 | 277, 280, 278 |
| A move from a sibling | 272, 271, 266 | 391, 381, 380 |
| A booking that pulls from a sibling | 274, 275, 274 | 386, 400, 386 |

So the price is one more commit, of about 115 ms. The resort's stays of `benchmarks/pulls` ran once with each of those builds, side by side, at a load of 300 to 540. The star refused 48, and 0.3.0 refused 45; [earlier runs](pulls.md#figures) had 44 to 48.
Bookings that pulled from a sibling had a p50 / p99 of 745 / 1,285 ms, against 521 / 881. The aim was a p99 no worse than before, so that is a miss until a booking is sent with its pull.

Much of that was [a pull's wait at a busy source](pulls.md#a-pull-from-a-busy-source), paid on both hops. With it mended, f61b5b3b ran `benchmarks/pulls from:hotel+rail from:hotel` three times, as a release build on a 32-core machine that ran nothing else.
A pull from a sibling had 542 / 687, 539 / 686 and 544 / 699 ms, within the aim of 560 / 720. One from the base chain had 426 / 575, 420 / 567 and 428 / 580, and misses the aim of a p99 of 480. One validator led all partitions,
which is the best case, and neither 0.3.0 nor the resort's stays were run beside it.

## Imports that voters check

A base chain used to keep every partner's sets, to verify imports as it executed them. So a handover made blocks in other ledgers' partitions, and no channel could open before its partners' sets were known.

| Who verifies, and with what | Verdict |
|---|---|
| Execution, with sets in the state | Four blocks in each partition for a handover, and more at the partners. |
| Execution, with the partners' sets enclosed in each import | Each import grows by those sets, and each new card costs a pairing. It is kept for a partner that has shown rival sets. |
| Voters, with the latest set that their process knows | Retired keys forge an import at a validator that lags. |
| **Voters, with the ballot's own set, and partners' keys from their replica of the source** | Chosen. It covers unvouched ancestors too, which `modelcheck` checks in its two scenarios `false-import`. |

`benchmarks/channels --count 0` now gives the hotel a partition with each partner, and each partner one with its neighbour. With 3, 9 and 50 ledgers a handover made two blocks on the base chain, two in each of the hotel's
partitions, and none elsewhere. Closing and retiring a pool took 8 blocks each time. Each figure is one run, with one validator.

## What is left

1. **Recovery** makes every partition a holder of every pool, and lists counts for each pair of siblings. Instead each partition should tell the base chain its pools before its mark.
2. **Drained channels** stay in the state, since one end can't know that the other has its acknowledgement. `peer_sets`, introductions and fences serve only those, additions and old blocks.
