# Creating pools with rules disclosed them, and failed on a pruned one

**Found by** models that tested the inventory and the reports.

**How it showed.** A partner's validator listed a pool that was imported into the base chain from a file with a column of rules. And once one of a file's pools had been pruned, all of its rows failed and none was named, although the refused `set_rules` had created the new pools.

**Cause.** Only `stock` marked a new pool private. `set_rules` passed over retired pools, but took a pruned one for unknown, and found that out after it had created the others.

**Fix.** Under rules 3 such a pool starts private, and closures and rules pass over a pruned pool. Until then the import sends a refused chunk's pools one by one, so only the pruned rows fail. Pools that were disclosed stay so.

**Cost.** A look for a tombstone, for each name that the ledger lacks.

**Tests.** `a_pool_that_is_created_with_rules_is_private_until_its_units_leave` and `a_pruned_pool_leaves_a_small_tombstone_and_no_old_batch_brings_it_back` in `crates/inventory/tests/inventory`.
