# A feed that a stream followed from `now` skipped changes

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** The first gateway hung while a booking committed. The Rust client's `Stream` repeated `now` at the second, whose page and cursor left that booking out.

**Cause.** Only `send` turned `now` into a fixed cursor before it waited.

**Fix.** Both use `FeedStart` for that.

**Cost.** One more round trip for such a call.

**Tests.** `a_feed_that_is_followed_from_now_keeps_its_place_over_attempts` now runs on a stream too, and failed there.
