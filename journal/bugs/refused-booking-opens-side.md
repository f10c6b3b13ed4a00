# A first booking that got an error had opened a side and pulled its units

**Found** on real processes, by a model that tested them.

**How it showed.** Rail had suspended an account, and the hotel had limited it to no units. Its first bundle got `unauthorized`, but the hotel's side was open and had all the rooms.

**Cause.** The look at each base chain before any pull saw only partners, and the plan ignored `max_units`, which an unopened partition doesn't know.

**Fix.** That look also sees suspensions. If the plan asks for more than `max_units`, the pulls only open the partition, which then judges the booking.

**Cost.** One ledger can still open its side while another refuses for a cause that the gateway can't see, such as a suspension that is just being decided. [Partners and overlap](turned-away-booking-opens-side.md) were mended later.

**Test.** `a_first_booking_opens_nothing_while_suspended_and_pulls_nothing_beyond_its_limit` in `chimera/tests/openings/refusals.rs`.
