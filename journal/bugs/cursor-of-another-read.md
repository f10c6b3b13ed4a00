# A feed took the cursor of another partition, and skipped changes

**Cause.** A cursor was only a position. Those of feeds, lists of bookings and searches with `containing` even had the same form.

**Fix.** A cursor begins with its kind, and a digest of its network and of all that chooses the read's items. One without that is of an earlier release, and is taken on trust.
A search in order of name keeps a pool's name as its cursor, since "after this name" means the same everywhere. It refuses another kind's cursor, unless a pool has that very name.

**Test.** `a_cursor_goes_on_only_in_the_read_that_gave_it` in `gateway/tests/api/reading.rs`.
