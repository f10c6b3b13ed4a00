# A supplier changes its own leg

## The problem

A supplier could only revoke a booking, never reseat it. Listing or revoking one train's bookings read all of the partition's records, so a day's 581 manifests took 87 s.

## What an amendment is

| Option | Why it was or wasn't chosen |
|---|---|
| The ledger's own business, like `revoke` | It changes the book, which a merge may void, while own business stays. Freed units could leave and then be booked again. Not built. |
| A replacement under a new key | The marketplace's key would die without its doing, and the operator would need room among the account's keys. Not built. |
| **Joint business that appends one record** | The first record stays, so the booking's key keeps its answer. A look-up lays the later records over it. |

Its new units travel as a bundle of one leg. So choosing, caps, pulls and proofs of refusals are a booking's, and were not written again.
A leg keeps its deadline wherever it moves, since that is what the traveler agreed to.

## The index

An index that each booking updates would cost every plain booking a cache miss for each pool, and every block an undo. Instead each full chunk of records gets one when its first snapshot is written.
Only the open chunk is scanned.

A revocation first paid 8 of a block's budget for each record that the index found. Revoking 25,000 bookings then took 13 blocks in place of 4.
Records are fetched in groups of 16, so it now pays for each group, and takes 4 again.

## The command

It lists the bookings and sends an `amend` for each leg. One order that validators carry out by themselves, like a revocation, would have had to pull units from inside a block.
A leg that has moved is in no later list, so the command needs no record of its progress.

These are single runs of the whole command on a `small` localnet with `--wan`, with a development build on a crowded machine.

| 600 passengers | Time |
|---|---|
| To a train whose seats are in the partition | 0.8 s |
| 300 likewise, 280 to seats that must be pulled, and 20 refused | 1.3 s |
| Only listing them | 0.3 s |

## Wrong guesses

- The simulator took a leg's present pool to tell whether it can have a deadline. It now remembers the pool that the leg was sold in.
- It also blamed a booking that was moved off a pool before an order to revoke arrived, and back after that was carried out.

## What isn't built

`extend` would move a hold's deadline. A recovery infers from deadlines which holds had run out, and the checker infers blocks' times from them, so both need a redesign first. A held replacement can't outlast its hold, so nothing stands in for it.
`statement` isn't built either.
Both came later; see [statements](statements.md).
