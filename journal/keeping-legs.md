# Keeping a leg, and losing only one

## The problem

When a train with 600 passengers was cancelled, 135 couldn't be moved, because a replacement judged their unchanged hotel leg as a new sale. Revoking the train then ended their hotel bookings too.

## Options

| Option | Why it was or wasn't chosen |
|---|---|
| Exempt a new leg that happens to equal an old one | The client couldn't tell which terms it gets, and a `count` may choose other units. Not built. |
| Change the booking in place | A key has one certificate, which would no longer list what the booking holds. Not built. |
| **A leg says `keep`** | The old booking is split into what is kept and the rest. The rest is replaced as before, and the kept holds join the new answer with their deadlines. |

Choices are numbered among the legs that aren't kept. So the search for units, pulls, caps and proofs of refusals see an ordinary, shorter bundle.
A plain booking's wire form is unchanged: the last free bit of its first byte announces a second byte.

`"on_revoke":"leg"` reuses the record of a cancel of some legs, with the revoker and its reason appended. A hold still ends whole, since nobody has agreed to pay for a part of it.

## Decisions that the design left open

- Keeping a hold's leg for good is a confirmation, so a retired pool refuses it as it would refuse `confirm`.
- Naming a leg twice is the error `invalid`. Pools or units that the leg lacks are refused as `not_in_leg`.
- A replacement doesn't inherit `on_revoke`, so that its own operation says all that was agreed.
- A leg's revocation reaches only the account and the ledger that revoked it. The other ledgers don't learn the reason.

## Where it met other features

**Pruning** assumed that no booking on a pool is newer than the pool's retirement. A kept leg can be, and the pool was then dropped under a standing booking.
The first fix looked one record further. That failed once a recovery could restore a replacement far from its original, so a side now notes the pages of pools with such legs.

**A recovery** restores a release of legs only if every ledger lists it, and otherwise revokes the whole booking. But often only the railway knows of its revocation.
So one ledger's word releases its own legs of a booking that is revoked by leg, as its revocation could. A lost booking counts as such only if every ledger's list says so.
A certificate alone doesn't show `on_revoke` or a kept leg's deadline. Without the operation or the block, the booking comes back as `bundle`, and without the block it gets its pools' present deadlines.

## Measurements

CPU time of one replica for 600 operations in six blocks, each with three nights and a seat. These are medians of five rounds, appended to `examples/measure`, on a machine that was overloaded by builds.

| | 1,000 pools a ledger, 1,000 bookings | 200,000 pools, 2,000,000 bookings |
|---|---|---|
| Book | 1.1 ms | 2.2 ms |
| Replace both legs | 1.8 ms | 3.3 ms |
| Revoke one leg, by key | 1.9 ms | 3.8 ms |
| Keep the room, and take a seat | 1.6 ms | 3.0 ms |

`measure 100000 300000 1000 --warm` ends with the same block before and after. A plain booking took 1.8 to 3.0 µs before and 1.7 to 3.4 µs after, with a median of 2.7 in 15 rounds of each.
That noise would hide a few percent. Parsing one took 1,208 and 1,231 ns at best.
