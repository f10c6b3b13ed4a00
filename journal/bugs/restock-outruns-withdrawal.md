# `--restock` failed right after a recovery

**Found by** the test `each_partition_takes_the_operators_key_that_it_knows`, which failed now and then, and in three runs of three on a machine with a load of 200.

**How it showed.** `stock import --restock` of the plan's list failed with "the ledger has these units but for 1-99", which were all of the row's units.

**Cause.** A shared partition tells the base chain of a withdrawal through a channel. Until that arrives, no partition shows the units, and yet the base chain refuses them as
`already_stocked`. The import then waited for the channels, only to report the row.

**Fix.** With `--restock`, a row that is still wholly absent after that wait is stocked again.

A second test, `the_plans_list_can_be_imported_with_a_lone_unit`, failed for another reason, and was itself wrong. It left the gateway running while the validator went back to its backup. If the
restarted validator had added blocks by then, the gateway showed their decision, and the plan was refused as the manual says. The test now loses the gateway's disk too, as the others do.

**Cost.** None.

**Test.** The first of those, in `chimera/tests/service/recovery/mishaps.rs`. It shows the bug only on a busy machine.
