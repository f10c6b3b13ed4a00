# A new gateway never followed a chartered partner's partition

**Found** on real processes, by a model that tested them.

**How it showed.** An operator's gateway on an empty disk was ready, but said that it didn't replicate the partition, until it was restarted.

**Cause.** The router learns of a charter just before the node. In between, the base chain's service asked the node to follow the side, in vain, and never asked again.

**Fix.** The service goes by the smaller of the two networks, and looks again when that grows.

**Cost.** None that was measured.

**Test.** `an_operators_gateway_on_an_empty_disk_follows_its_partition_with_a_chartered_partner`. It is a race between threads, so the test would show its return only in some runs.
