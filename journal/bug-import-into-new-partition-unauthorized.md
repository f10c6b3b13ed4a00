# An import into a partition that had just been added was `unauthorized`

**Found** on 2027-01-08 by a run of the tests.

**How it showed.** `ledgers_recover_on_a_network_that_has_grown_since_their_backups` failed once, at its import of a new pool.

**Cause.** Since a fix of recoveries, an import reads the feeds for new pools too. A new partition learns the operator's key a moment after it starts, and until then its feed is `unauthorized`.

**Fix.** If the ledger has none of the file's pools, that is treated like any other feed that can't be read, which lets new pools load. The gateway's answer in that moment is unchanged, so an import of existing pools can still fail then, and must be repeated.

**Cost.** None.

**Tests.** Only that test, by a race. There is no deterministic one.
