# One pruned pool barred a whole list

**Found by** a tester (a model), with `pruned-pool-bars-close-list`.

**How it showed.** `reopen --list` and `close --list` were refused once one of the list's pools had been pruned, as happens to a `closed-twice.csv` that is kept for weeks.

**Cause.** The commands look for wrong names with a search, which shows no pruned pools.

**Fix.** They first send the operations for the unfound pools alone. The ledger passes over pruned ones and refuses any other, and neither changes a pool.

**Cost.** One more write for such a list. If it also has a wrong name, the error names the pruned pools too.

**Test.** `a_list_is_loaded_although_one_of_its_pools_has_been_pruned` in `chimera/tests/service/importing.rs`.
