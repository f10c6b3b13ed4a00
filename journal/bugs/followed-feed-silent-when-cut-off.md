# A followed feed stayed silent at a gateway that was cut off

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** `chimera feed --follow` printed neither a booking that its second gateway had committed, nor an error.

**Cause.** When the wait ran out, the gateway answered with an empty page, as for a quiet feed. The client thus had no reason to move on.

**Fix.** A process that is cut off, stalled or on a dropped fork answers `behind` in place of that page. Following with `latest` reads would have ended the feed whenever a partner is dark.

**Cost.** A follower with only that gateway now gets an error.

**Test.** `a_gateway_that_is_cut_off_does_not_say_that_a_followed_feed_is_quiet` in `crates/gateway/tests/api/streams.rs`.
