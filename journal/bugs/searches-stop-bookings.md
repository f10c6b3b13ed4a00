# Searches for a text stopped bookings

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`searches-stop-bookings`).

**How it showed.** 10,000 searches with `containing` and a limit of 1, among 262,144 pools, stopped a gateway's bookings for half a minute. Sent to two validators of four, they stopped the partition.

**Cause.** A turn of the partition's thread ran reads until their limits added up to a thousand pools. Such a search counts as one pool, and looks at every name. A feed with a small limit, a list of bookings and a read of a fragmented pool had the same flaw.

**Fix.** A turn ends by the clock, after a millisecond, and so do local reads on the API's threads. A read that has queued behind two seconds of other queries gets `overloaded`.

Charging each kind of read its worst case was not chosen: a small partition would then take only 25 searches at once. Counting in every loop would have missed the next loop, and the disk. No replica has to agree on a read's cost, so the clock will do.

**Cost.** One look at the clock for each read. Another client's read that comes behind such a flood may get `overloaded` too.

**Test.** `searches_beyond_what_a_partition_can_serve_are_turned_away_while_bookings_go_on` in `crates/gateway/tests/api/floods.rs`.
