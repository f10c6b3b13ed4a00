# No shared pool is sold out while a partner that keeps the account out is dark

**Found by** a tester (a model), with `dark-partner-bars-sold-out`. It is the cost of [an earlier fix](admitted-in-a-cut-is-refused.md).

**How it showed.** Rail removes an account and goes dark. The account's bookings of a sold-out shared pool of the hotel stay `pending` until rail is back, though no unit has left the hotel's base chain.

**Cause.** Rail may have admitted the account again, so the units of hotel+rail count, and the gateway can't see that there are none.

The same held for [a new partition that a partner had yet to join](new-partition-counts-as-closed.md).

**Fix.** The hotel's validators look at the partition in the gateway's place. The inquiry names the pools that bookings lack. After a linearizable read of the hotel's side, each validator says which of them have no unit
that is free or in doubt there, and how many transfers that side has sent and received. The gateway compares those counts with its own looks, since a unit on its way shows nowhere. A pool counts as exhausted there
once that works out for each of a quorum of validators by itself. The refusal names the partition in `passed_over`, as in 0.2.0.

A gateway that has been turned away keeps the last state that it was shown. That state's free units and counts of transfers no longer bear on a refusal.

**What was not chosen.** The base chain knows every unit that was stocked, so a gateway could have checked that it sees them all booked, with no message. But extracts don't carry that list, and it would not cover units that were sold in the closed partition.

**Cost.** An account learns whether a shared pool has any free unit in a partition that is closed to it, which any true refusal tells it too, and the counts of transfers. Validators therefore answer only once a ledger has been silent or absent
for half a second, so an outage's first refusal takes that much longer. An inquiry has room for 100 pools, four times a second. One unreleased message has changed and one is new. Nothing stored changes.

**What can't be fixed.** If the pool has free units there, the booking stays `pending`. The hotel's side sees the same whether or not rail has admitted the account in the cut. If it has, a refusal is false, and if it hasn't, the account has no right to those units.

**What is left.** A survey says only whether a pool has any free unit. So a booking of two rooms, or of a certain room, also waits if the free ones there couldn't serve it. Telling which units are free would disclose a partner's sales to an account that it keeps out.

**Tests.** `a_pool_with_no_units_in_a_closed_partition_is_sold_out_while_the_partner_is_dark` and the next in `crates/gateway/tests/api/admissions.rs`, where the one after those is expected to fail.
`a_partition_that_the_partner_has_yet_to_join_holds_up_no_booking_of_shared_pools` is in `crates/chimera/tests/service/joining.rs`. Those in `crates/gateway/src/shared/surveys.rs` guard against false refusals.
