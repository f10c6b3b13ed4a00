# `verify` said that a pending booking did not stand

**Found** on 2027-01-08 by a model that read the commands as a tester.

**How it showed.** `verify --current --json` gave `"stands": false` for a booking that awaited its verdict, where the manual promises null. The exit code and the words were right.

**Cause.** The field was derived from the exit code.

**Fix.** It is null for a pending booking.

**Cost.** None.

**Tests.** `a_booking_that_awaits_its_verdict_is_not_said_to_have_fallen` in `failover.rs`.
