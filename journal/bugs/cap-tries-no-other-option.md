# A booking that met a cap tried no other option

**Found** by a model that listed what the documents promise and what they admit.

**How it showed.** "A room, or else a suite" was refused for good as `max_per_account` when the account had its fill of rooms, with suites free.

**Cause.** A cap was judged after the units had been chosen, since it depends on all legs together.

**Fix.** Under rules 3 such a booking gets a second attempt. The block works out each capped pool's *headroom*, and the search among competing legs passes over every combination that exceeds one.
If none is left and some pool is shared, the booking is put off. The gateway works out the same headrooms from what its pulls of quota have counted, and pulls quota or units for the option that they leave.

**What was not chosen.** Barring the option that failed and trying again is incomplete: with "a room or a suite, and a room" the leg that passes the cap has no other option.

**`too_complex` stays.** The search for legs that compete is exponential at worst, so some limit must end it, and the answer says that a choice may be free.

**Cost.** A booking with several options of shared pools takes up to three commits to be refused for a cap, and a round of pulls for each capped option that it passes over.

**Tests.** `a_booking_gets_the_first_options_that_are_within_their_caps_together` in `crates/inventory/tests/inventory/capping.rs`, and
`an_option_that_would_pass_a_cap_is_passed_over_for_one_whose_units_or_quota_are_elsewhere` in `crates/gateway/tests/api/capped_pulls.rs`.
