# Imports and repeated cancels failed at a gateway of some partitions

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** With `node.partitions`, a file that had grown by a row loaded nothing, and a repeated cancel exited with 4 for ever.

**Cause.** Two earlier fixes made these commands read every partition: for withdrawals, and for a booking with the same key.

**Fix.** If the feeds can't be read, only the rows of existing pools whose units are absent fail, unless the token is refused, which fails them all. A cancel that has found its booking asks only the partitions that the gateway follows. One that has found none still exits with 4, since the booking may
stand in another.

**Cost.** Such an import first waits out its `--timeout` for the feed.

**Test.** `a_gateway_of_some_partitions_adds_new_pools_and_repeats_a_cancel` in `chimera/tests/service/importing.rs`.
