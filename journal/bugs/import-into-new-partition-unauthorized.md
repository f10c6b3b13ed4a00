# An import into a partition that had just been added was `unauthorized`

**Found** on 2027-01-08 by a run of the tests.

**How it showed.** `ledgers_recover_on_a_network_that_has_grown_since_their_backups` failed once, at its import of a new pool.

**Cause.** A new partition learns each ledger's keys a moment after it starts. Until then the gateway called the operator's reads and writes `unauthorized`, and an account's bookings too.
It did so for reads afterwards as well, until it had started afresh to fetch the records that it had missed. Since a fix of recoveries, an import reads those feeds for new pools too.

**Fix.** The gateway answers `behind` in both cases. A validator doesn't deny an account that its base chain admits.

**What failed.** At first `stock import` passed over that error for new pools. That left every other client with it, and was removed.

**Cost.** In a partition whose approval a ledger has given up, those errors stay transient until it returns.

**Test.** `nobody_is_unauthorized_in_a_partition_that_has_yet_to_learn_a_ledgers_keys` in `crates/chimera/tests/service/joining.rs`.
