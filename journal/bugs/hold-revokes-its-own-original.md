# A restored hold revoked its own original

**Seen.** The random histories of `partial_evidence.rs` found it, in one of several thousand.

**Cause.** A hold without its operation had units of two bookings, of which one had been cancelled unseen. The plan took it for the replacement of the first, and revoked the second.

**Fix.** Both bookings stand, the hold ends, and all their units are doubtful. The same histories showed that a hold was forgotten if two ledgers guessed differently. Under rules 5 it comes back revoked.

**Test.** `a_hold_that_may_replace_either_of_two_bookings_ends_neither`, and the test after it.

**Cost.** Such a hold must be made again.
