# Commands failed with a token that has a prefix

**Found by** a model testing 0.4.0.

**How it showed.** `stock import`, `pool`, `bookings` and `close` were `unauthorized` on the token's own pools, and `withdraw` after it had committed.

**Cause.** Their own look-ups read a pool named `any`, searched with an empty prefix, or needed a feed.

**Fix.** They read one of the user's pools, and search by the prefix that the names share. Without a feed an import can't know of withdrawals, so it loads new pools and adds no units to others unless it has `--restock`.

**Test.** `a_token_with_a_prefix_runs_commands_on_its_own_pools`. The fix cost nothing.
