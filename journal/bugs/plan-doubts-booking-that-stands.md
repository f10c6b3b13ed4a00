# A plan names a booking as doubtful, and it stands

**Found by** a tester (a model), with random histories.

**How it shows.** The last kept blocks of a shared partition had changed a booking, and a lost booking has a unit that this freed. The plan names the first and lists its units as doubtful, although it stands after `finish`.

**Why it isn't fixed.** The change stands only if the partner's recovery keeps those blocks too. That plan may be made later, from any backup, so the first planner sees the same in both cases. In the other the booking is revoked, and its units may well be sold. Lists without the doubt would then sell them again.
The second planner could know, but signers must reach the same lists from their own disks, and need not have the partner's recovery block. Evidence of the change removes the doubt for both.

**Test.** `a_plan_names_no_booking_that_stands_once_the_partner_has_kept_its_change` in `inventory/tests/inventory/uneven_losses.rs`, which is expected to fail.
`the_first_planner_cannot_see_whether_its_partner_will_keep_the_last_blocks` in `indistinct.rs` gives the hotel the same chains and the same papers twice. The booking stands in one history, and is revoked in the other.
