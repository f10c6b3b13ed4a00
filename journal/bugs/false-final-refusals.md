# Bookings of shared pools were refused for good while units were free

**Found** on 2027-01-07 by models that tested the inventory, the partitions and a record of clients' requests, and had written none of the
code. The silent source was already in [the journal](../pulls.md#a-refusal-that-isnt-the-whole-truth).

**How it showed.** A certified `sold_out` with 100 rooms free: after 3 s of a source's silence, at a gateway whose clock was 35 s off, at one that
lagged by a second or had not installed an added partition, and for every booking once an outage had restricted the source.

**Cause.** A gateway marks a booking as able to pull, and took the mark off whenever it gave up, for any reason. It also took its own copy
of a source for the present one. A booking with no advice was refused, so a gateway that had not heard of the rule did the same.

**Fix.** No limit on time leads to a refusal any more. The gateway makes two plans: one from what can be pulled, and one from what may exist,
in which it counts pending units, units on their way, and every unit of a source that no quorum has confirmed. Only if the second fails
does it take the mark off. A leg that is truly sold out thus gets its refusal even while a source of another leg is dark. Otherwise the
key stays unused, and the answer is `pending` with a reason and `passed_over`. Pulls take their time from the source's blocks when the clock is off, and rules of
sale are planned by the chain's time. Units on their way are remembered until they are acknowledged, where it was 5 s, and a gateway that has
restored a snapshot doubts all transfers that were open then. Under rules 3 a block puts off a booking of a shared pool that has no advice.

**What was not chosen.**

| Option | Against |
|---|---|
| A new `reason` for `pending` | Clients of 0.2.0 fail to parse a reason that they don't know. |
| Advice on every booking, in case its pool has just become shared | Every ordinary `sold_out` would take two commits. |
| `pending` whenever the gateway doesn't follow a partition | An agency that one ledger has not admitted can't see that ledger's partitions, and would never get a refusal. They are taken to be closed to it. |

**Cost.** A refusal of a shared or capped pool waits for one round of reads, which all refusals of that moment share. In the rush of `benchmarks/pulls`, on a very busy machine, their p50 went from 225 to 335 ms to 481 to 706. While a source is dark,
bookings that only it could serve are `pending` where they were refused. A gateway that follows only some of its account's partitions gets no `sold_out`
for a shared pool.

**Tests.** `a_silent_source_leaves_a_booking_pending_at_every_gateway_until_it_answers` and `a_gateway_that_is_behind_lets_nothing_be_refused_for_what_it_has_not_seen` in `gateway/tests/api/pulls.rs`, and
`a_gateway_that_has_not_heard_that_a_pool_is_shared_gets_no_refusal` and `units_of_a_block_that_may_be_voided_are_possible_but_not_pullable` in `inventory/tests/inventory/pulling.rs`.
`a_gateway_with_a_wrong_clock_still_pulls` is in `chimera/tests/service/health.rs`.
`chimera check` now judges refusals that name a partition, answer a repeat, or are of replacements or competing legs. It used to excuse whatever other bookings had held in the
30 s before, and whatever any concurrent booking had asked for. Now only what they held while the request was open counts.
