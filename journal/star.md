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

`benchmarks/channels` counts the blocks of all partitions together, on networks with one validator and a partition for each pair of ledgers, and of three ledgers also one for all. The pool is in one shared partition. Each figure is one run.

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

## What is left

1. **Shared pools on demand.** Their policy, caps and retirement still go to every partition, by the first branch of `Side::told_of`. Only revocations, refusals and searches keep to their holders. Removing that branch needs all of these:
   - A pull for a shared pool makes its partition a holder, even if no unit is left. `make_holder` does the rest.
   - A block puts off a booking of a pool that it lacks, until the gateway's `Grounds` say that the base chain doesn't share it. `advice_for` and `seek_units` go by the booking's own partition today, and must treat an unknown pool as perhaps shared.
   - A search by prefix and `read_pool` take shared pools and their rules from the base chain. Otherwise they would omit what can be booked.
   - `neighbours` finds a stay's adjoining nights in its own partition's catalog, which would have gaps. Measure the refusals of `benchmarks/pulls` again.
   - The simulator's bookings must get that advice, or they are never answered.
2. **Accounts on demand.** Every change still goes to every partition. `Admissions` takes a partition that hasn't heard of an account as closed to it, and refusals rest on that, so change it first. It belongs with partitions that open by themselves.
3. **Rounds for a cap's parts** still ask all partitions in the directory, and need only ask those that were told of the pool. The base chain doesn't recall units from a holder that the gateway doesn't follow.
4. **A salted tree of heads.** An import shows all of its source's heads, at 59 bytes each, which is why a base chain has at most 256 channels. Make `Commitment` a root over one salted leaf for each head, and give imports a new tag with a path. Extracts
   can carry that root, since they prove the channels' statuses anyway, and `evidence/gateway.rs` then needn't rebuild the heads. `StarNews` and the statuses show gateways all of a ledger's partitions too. None of that hides anything while the directory is public.
5. **Imports that voters check**, by the ballot's own set. It is a rule of voting, so `modelcheck` comes first. It would end `peer_sets`, and bring a handover from four blocks in each partition to one or two.
6. **Recovery** makes every partition a holder of every pool, and lists counts for each pair of siblings. Instead each partition should send `Item::Kept` for its pools before its mark, and the base chain tell the policies once it has all marks.
7. **Drained channels** stay in the state and in each header, and are still exported within a process. One end can't know that the other has its acknowledgement. Partitions that open by themselves will have none.
8. **Pulls.** A booking isn't yet [sent with its pull](pulls.md#next-sending-the-booking-with-its-pull).
