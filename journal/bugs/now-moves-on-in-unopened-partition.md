# A feed that was followed from `now` skipped the first bookings

**Found** by a model that tested 0.4.0. Over plain HTTP, in a partition that had yet to open, it gave an empty page whose cursor was past them.

**Cause.** The read waited on the base chain with `now` unresolved, and resolved it after the first blocks.

**Fix.** It keeps the cursor of the empty page, as it does in an open partition.

**Test.** `a_feed_that_is_followed_from_now_has_the_booking_that_opens_its_partition` in `chimera/tests/openings/reads.rs`.

**Cost.** None.
