# Pulls were planned with another search than blocks use

**Found** on 2027-01-07 by models that tested the inventory, and had written none of the code.

**How it showed.** With one double and one suite free and shared, "either kind, and a double" was `sold_out`, and committed with its legs in the
other order. "Any seat, and seat 0" was refused as `max_per_account`. A replacement was `sold_out` if its booking had a held replacement.

**Cause.** The gateway's plan served one leg after another and never went back. When it failed, the booking was sent as unable to pull, which
also made a lack of quota final. Its input left out the units of a held replacement, which a block frees too.

**Fix.** The search takes from any `Shelves`. For legs that compete, `joint/trial.rs` runs it on pools that hold the units of all partitions.
The old code then only phrases the chosen options as needs. Listing the very units that the search chose was not taken as the first resort:
in a rush all bookings would ask for the same rooms, and one would win in each round.

**Cost.** A gateway builds a few scratch pools for a booking whose legs compete for a shared pool, or that lacks quota.

**Tests.** `legs_that_compete_pull_whatever_choice_serves_them_all` and `a_replacement_counts_on_the_units_of_the_held_one_that_it_ends` in
`inventory/tests/inventory/pulling.rs`, and `a_cap_refuses_no_booking_for_how_many_options_it_has_or_for_the_order_of_its_legs` in `gateway/tests/api/capped_pulls.rs`.
