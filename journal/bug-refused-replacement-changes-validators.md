# A replacement that failed had let the newcomers in

**Found** on real processes on 2027-01-08, by a model that tried to break [a fix](bug-replacing-all-validators-waits.md) of the same day, and had written none of the code. It was never released.

**How it showed.** `validators set` with a used key failed, and yet changed the set. A key of 64 bytes was refused. And the warning of a wait was missing for a member's new key.

**Cause.** The first step was committed under a key derived from the user's, before anything had judged that one.

**Fix.** The command takes that step only with a key of its own making, and only if no member gets a new card. Otherwise it warns as before.

**Cost.** With `--key` the ledger waits for the copy.

**Test.** `bundles_go_on_while_the_newcomers_that_replace_all_validators_copy_the_state` first tries a used key, and counts the epochs.
