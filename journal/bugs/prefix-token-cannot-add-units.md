# An import with a prefix token couldn't add units to its own pool

- **Found by:** a tester (a model).
- **How it showed:** Every row with new units of an existing pool failed.
- **Cause:** The token could read no feed, so every absent unit counted as withdrawn.
- **Fix:** It may read a partition's feed with a cursor that skips all bookings. The session leaves only the moves of its own pools on the page.
- **Test:** `a_token_with_a_prefix_runs_commands_on_its_own_pools` and `a_prefix_shows_only_the_moves_of_its_own_pools_in_a_feed`.
- **Cost:** The cursor tells such a token how many records its operator has in the partition.
