# A followed feed had gaps, and didn't say so

**Found by** models that tested the clients and the reports.

**How it showed.** `feed --cursor now --follow` missed a booking that was made during a failover. A feed that was followed from its beginning never said that earlier changes had been pruned, and the command didn't say so even when it was told.

**Cause.** A request that waited with `now` was sent again as it was. The gateway skipped empty pages, and their `pruned_ms` with them.

**Fix.** The clients' `send` and the command turn `now` into a cursor before they wait. The command needs its own, to name it if it fails, and prints a note on pruning. The gateway answers with an empty page that has `pruned_ms`.

**Cost.** One more request at the start.

**Test.** `a_feed_that_is_followed_from_now_misses_nothing_at_a_failover` in `crates/chimera/tests/completion.rs`. The pruning was checked on real processes with clocks that were moved on.
