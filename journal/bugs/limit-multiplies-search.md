# One booking of an account near its `max_units` hung every leader

**Found by** a tester (a model), with `booking-at-limit-hangs-validators`. It was never released.

**How it showed.** An account that could hold 7 more units booked 8 legs with 16 options each, all on different pools. Each leader in turn searched without end, and grew by 1 GB in 20 s.

**Cause.** A search had no budget if the legs that share a pool had at most 4,096 combinations. But a limit ties all of a ledger's legs together, so it tried 16^8 choices.
Held replacements had that first, and [passing over options](limit-tries-no-other-option.md) opened it to all bookings. Undoing that would not have been enough.

**Fix.** Every search has a budget: 400,000 units of work within 4,096 combinations, and 40,000 beyond. Whatever it remembers is charged, so that bounds its memory too. A budget alone would refuse this booking as `too_complex` even where it can be served, so:

- A leg's option must leave room for the least that the later legs add.
- A leg that shares no pool matters to the others only by how many units it adds. Such legs start at their smallest option, and each in turn is then bisected for its first that fits. That is at most five more searches for each.
  Leaving room isn't enough for these, since later legs that compete may need more than the sum of their smallest options.

**The same mistake elsewhere.** Without any limit, eight parties with listed units and 4,096 combinations took 7,102,351 units, or 0.5 to 1 s, since each combination had a matching. Listed units are now compared directly.

**Cost.** The unreleased promise that a request within 4,096 combinations is never `too_complex` is gone: one with thousands of combinations that each need a matching can be. The last test has one.
0.2.0 ended every search at 40,000 units or sooner. Of 11,360 random requests of eight legs at a limit, the worst took 43,402 units and 8 ms, and none used up the larger budget.

**Tests**, in `inventory/tests/inventory/competing.rs`: `a_limit_multiplies_no_options_of_legs`, `lone_legs_leave_the_room_that_later_rivals_turn_out_to_need`,
`a_booking_gets_the_first_options_that_are_within_its_limit`, which compares with trying every choice, and `many_parties_with_listed_units_get_a_true_answer_and_no_search_is_without_end`.
