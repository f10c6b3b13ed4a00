# Clients rejected a write that had reached 64 partitions

**Seen.** After a recovery of 148 partitions, `reopen` committed, and the command failed with "the token names another block". Any closure, rule or change of keys with 64 holders would have done so.

**Cause.** An operator's token names each partition where its write has arrived, and parsing stopped at 64 places.

**Fix.** A token may have a place for each of a ledger's channels. Of such a long one a client keeps only each chain's own place, so its reads stay small.

**Test.** `a_token_with_hundreds_of_places_is_understood_and_no_read_carries_them_all`.
