# A new gateway could not count a cap beside a dark partner

- **Found by** a tester (a model), with `new-gateway-in-outage-cannot-count-cap`.
- **Cause.** A gateway used an opened partition only once every member's base chain had said that it knows the account. On an empty disk it can't hear that from a dark ledger.
- **Fix.** The partition's own state, which the live member serves, says so too. Bookings, checks and reads all go by the one answer.
- **Test.** `a_gateway_on_an_empty_disk_counts_the_units_that_are_held_with_a_dark_partner`.
- **Cost.** None known.
