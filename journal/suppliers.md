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
