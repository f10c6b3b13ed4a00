# No shared pool is sold out while a partner that keeps the account out is dark

**Found by** a tester (a model), with `dark-partner-bars-sold-out`. It is the cost of [an earlier fix](bug-admitted-in-a-cut-is-refused.md), and is still open.

**How it shows.** Rail removes an account and goes dark. The account's bookings of a sold-out shared pool of the hotel stay `pending` until rail is back, though no unit has left the hotel's base chain.

**Cause.** Rail may have admitted the account again, so the units of hotel+rail count, and the gateway can't see that there are none.

**No fix was built.** It isn't enough that the hotel's validators call the partition empty. A unit that is on its way there, or is moved there between their answer and the gateway's look
at its source, would be seen nowhere, and the booking would get a false `sold_out`. The inquiry would have to name pools, and the answer to count the transfers received, for the gateway to compare
with the departures that it has seen. That would also tell an account about the stock of a partition that is closed to it.

**Test.** `a_pool_with_no_units_in_a_closed_partition_is_sold_out_while_the_partner_is_dark` in `crates/gateway/tests/api/admissions.rs` is expected to fail.
