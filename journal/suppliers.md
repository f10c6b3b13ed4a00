# Closures, rules of sale and revoking

## The problem

A supplier could only withdraw free units or retire a pool for good. It couldn't take a flooded room out of sale for a week, demand a
minimum stay, or end the bookings on a cancelled train. None of that may cost an ordinary booking anything.

## Closures and rules

| Option | Against |
|---|---|
| A third state of a unit, beside free and booked | Moves, cancellations, lapses and merges would each need a case for it, and a booked unit must be closed too. |
| A set of closed units beside the pool, which bookings subtract | One look-up for each pool of an option, and only while some pool has a policy. |

**Choice.** The second. The base chain decides a policy and sends it to every partition, so a unit is closed wherever it arrives. Every
block keeps a copy of the policies, so they are a persistent tree.

## Revoking

| Option | Against |
|---|---|
| An operation of a joint block, like a cancel | A merge can void it, and the work for a whole train doesn't fit one block. |
| The ledger ends its own leg at once | The other legs stand, so the bundle is no longer whole. |
| An order that is the ledger's own business, which joint blocks carry out a step at a time | The answer waits while the partition is solo. |

**Choice.** The last. The order is never voided. If a merge voids the steps, later blocks take them again.

Bookings have no index by pool, because every booking would pay to keep it. So a revocation by pool, a list and the recount of caps after a
retirement each pass over the records. Revoking 100,000 bookings took 3.2 s, and delayed another booking by at most 0.36 s. Listing them
took 12.5 s, since each of 98 pages waits for a quorum of every ledger.

## What a booking pays

The inventory's `measure` example with `50000 400000 250 --warm` gave these µs of CPU time for a booking, in five alternating runs on a
crowded machine. Neither change shows above the noise. The example itself changed between the two pairs, so only each row compares.

| Change | Before | After |
|---|---|---|
| Terms, cancels of legs, caps without retired pools (7610702) | 3.28, 2.65, 3.28, 3.93, 2.61 | 3.21, 2.72, 3.60, 3.50, 2.58 |
| Closures, rules and revoking (5eb2184) | 4.70, 6.44, 5.05, 5.86, 5.19 | 4.56, 4.76, 4.44, 5.68, 5.64 |

### In instructions

CPU time was too noisy to show 3%, so cachegrind counted the instructions of `measure 5000 N 250 --warm`, for 125,000 bookings less 25,000. The example was built
with `--cfg rustix_use_libc`, without which it crashes under Valgrind 3.19. The totals include signing, and hashing without the processor's own instructions, and the example
changed between the pairs, so only each row's difference counts.

| Change | Before | After | Added |
|---|--:|--:|--:|
| Terms, cancels of legs (7610702) | 104,848 | 105,155 | 307 |
| Closures, rules and revoking (5eb2184) | 75,476 | 75,689 | 213 |
| Pulls and caps at validators (472eb92) | 83,871 | 84,260 | 389 |
| Claims on pulled units (b34dbec) | 81,298 | 81,284 | -14 |
| `--ruled`: another pool is shared and capped (97a6266) | 105,399 | 107,062 | 1,663 |

The first four add 895. The inventory's and the operations' own functions take 12,200, so that is at most 7% of execution, which takes about 3 µs. Even if all 145 validators
executed every booking, that would be 30 µs of the 2 ms that they spend on each in `holiday` (51 cores at 25,000 a second), or 1.5%. This is a bound from counts, and no comparison of
two running networks. A gateway's share wasn't counted: it tests whether any side has a rule, and passes the booking on.

With `--ruled`, 1,189 of the 1,663 are look-ups in the tree of policies, once for the rules and once more for the cap. One look-up could serve both; that wasn't tried.

## Reading on overlap

A reader who accepts `overlap` counts the highest block with that proof. Once the simulator judged such reads, it found three faults.

| Fault | Fix |
|---|---|
| A replica that had missed the joint polka never counted the block, and the dark partner couldn't send it. That was 2 runs in 192. | Statuses carry both quorums until the block is committed. |
| A ledger that had yet to decide a merge's child showed the void blocks' units as booked, and their bookings as pending. That was 19 runs in 72,600. | A side whose last joint block isn't on the counted branch stays pending. |
| A rival block that was executed late took the book off the branch, so the block was no longer counted. That was 1 run. | The book returns to the highest joint block that some ledger has decided. |

The judge was wrong twice. It took the empty page of a pruned cursor for a whole feed, and it missed a hold that had lapsed on a ledger whose leg the counted block cancels.

Making a partner go dark at a random moment almost never left such a block. The run needs a bare quorum that keeps the leader, with the others' 2a votes lost first.
