# An old file put units on sale that a recovery had taken off

**Found by** the model that fixed [the import of withdrawn units](import-restocks-withdrawn.md), which left it open.

**How it showed.** After a recovery from backups, an inventory file whose rows had changed was imported without `--restock`. It exited with 0, and units that lost bookings held were on sale.

**Cause.** The import learns of withdrawals from the ledger's feeds, and a recovery left no record there.

**Fix.** Under rules 3 a recovery's block records all that it withdraws, strikes or finds in no partition, as withdrawals under keys that begin with `recovery-`. Any other reader of the ledger's feed now learns of
them too. The records are pruned with their pools.

**Cost.** About ten bytes for each pool. The plan's list now always needs `--restock`, which the manual already gave.

**Tests.** `the_units_that_a_recovery_withdraws_are_in_the_ledgers_feed` in `inventory/tests/inventory/rewinding.rs`, and `a_ledger_that_has_only_old_backups_sells_nothing_twice` in `chimera/tests/service/recovery.rs`.
