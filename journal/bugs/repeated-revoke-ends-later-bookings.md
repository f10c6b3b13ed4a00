# A repeated revocation ended bookings that were made since

**How it showed.** `revoke --prefix` exited with 4 in an outage and said to run it again. The repeat revoked a new booking. With `--key` it did so too, once one more pool matched.

**Cause.** It named no key, and the key of each operation was a digest of 256 pools. `close`, `reopen` and `rules` with `--key` acted again in the same way.

**Fix.** `revoke` prints its key first. A command whose key the user knows sends one operation for each pool.

**Other ways.** Chunks that end at certain names, as in the import, still act again around a new pool. Keys by position turn the repeat into `key_reused`, and leave the rest undone. A file of the first run's pools is lost with its machine.

**Cost.** Each order used to take its own pass over the partition's records, so a pass now serves the orders behind it too. The operations remain: closing and revoking 49,000 pools took 13 and 22 s in two runs of a development build on a busy machine. In an outage each windowful of them waited out its own timeout, so after the first the rest now wait only 3 s.

**Test.** `a_command_that_is_repeated_with_its_key_acts_once_on_each_pool`.
