# Statements, and more time for a hold

## The problem

A supplier had nothing certified to bill from once bookings were pruned. And a payment that took longer than its hold lost the units.

## What a statement's running hash costs

Every booking pays for it, whether or not anybody draws a statement. The variants below were one program, which `experiments/statement-hashes.patch` makes.

Instructions are cachegrind's for `measure 20000 N 250 --warm`, as the difference between 70,000 and 20,000 bookings, each with 0.12 cancellations.
Valgrind has no SHA instructions, so it counts SHA-256 as a processor without them would run it. Shares are `perf`'s, of the whole example on a processor that has them. About half of that program signs batches.

| Option | Instructions added to a booking | Share of the samples |
|---|--:|--:|
| Writing the lines, with no hash | 1,390 | 1.6% |
| And a SHA-256 chain, with a link for each change | 23,180 | |
| **And SHA-256, with a link for each block** | 10,000 | 2.4% |
| And BLAKE3, with a link for each block | 1,950 | 1.9% |

CPU time could not tell any two of them apart, nor from no statement at all: each took 4.2 to 5.9 µs a booking on a crowded machine.

BLAKE3 saves about 40 ns where one account has 250 bookings in a block. It gains that from hashing kilobytes side by side, so I expect nothing of it in the small blocks of most partitions, and didn't measure that.
All else that a client recomputes is SHA-256, so that stayed. The lines are the larger part: about 150 bytes a booking, of which half are pools' digests.

Not built:

| Option | Why not |
|---|---|
| Reuse the hash of a ledger's extract | It covers pools' numbers, records' positions and refusals, which no feed shows. |
| Add or XOR each change's hash | Sets with the same sum can be constructed, and it still takes a hash for each change. |
| Hash only when a statement is drawn | One operation would read a month of records, and pruning would have to hash them all anyway. |

A link for each block also settles what a statement covers: the heights below its own. A feed has no indexes, so it could not tell which changes of that block came before.
Feeds and totals get a change from the same code. Only a new booking, and the end or confirmation of one that wasn't split, skip reading their record back.

## Extending a hold

An earlier entry guessed that the recovery and the checker needed a redesign first. Neither did. A booking's first record and first answer stay as they are, so the checker still infers blocks' times from them.
A recovery restores the least deadline that all ledgers list.

The time counts from the booking, so `max_hold_ms` means what it did, and a delayed request adds nothing. A supplier signs an offer for one `hold_ms`, so such a hold can't be extended: otherwise a minute's price could be kept for a day.

## What had never been timed

`benchmarks/trains`, on a `small` localnet with WAN delay and a release build, on 8 of 32 cores under a load above 100. It had 421,325 bookings, of which 84,265 were on the day's 581 trains.

| | Seconds | CPU seconds of the whole network |
|---|---|---|
| 581 manifests over HTTP, 96 at a time | 2.39, 2.33, 2.46 | 1.15, 1.03, 1.08 |
| The same with one `chimera bookings` | 2.09, 1.89, 1.74 | 0.80, 0.69, 0.62 |
| Moving 600 passengers | 0.73, 0.81, 1.15 | 0.38, 0.53, 0.80 |
| Three idle seconds | | 0.38 |

Asked for all 581 at once, with a limit of 1,024 each, the gateway answered `overloaded` from about the hundredth.

Offers were measured alternately with `benchmarks/measure --network small --block-interval-ms 250 --rate 2000 --seconds 12 --reads-per-booking 0`, with and without `--offers`.

| CPU seconds for 24,000 bookings | Without | With an offer on every leg |
|---|---|---|
| Seven validators | 13.1, 12.5, 9.9 | 17.6, 18.3, 14.0 |
| Five gateways | 15.9, 15.0, 11.5 | 16.7, 17.1, 11.5 |

That is 25 to 35 µs more for each booking at each validator. A first try at the usual interval showed nothing, since a starved network makes fewer blocks, which hid the difference.

## Wrong guesses

- The simulator demanded an answer to an operator's statement in a partition whose partner had never opened its side. It is the first joint operation of an operator that needs no booking.
- The fault runs took any write that names a ledger for an operator's. An account's statement names one too.
