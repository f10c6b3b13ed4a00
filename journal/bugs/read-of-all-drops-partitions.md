# A lookup by key called a standing booking unknown

**Found** by a model that tested 0.4.0. It did so at a gateway that lacked a charter, had `node.partitions`, had just started, or whose account a ledger had removed, mostly even with the booking in `after`. The feed of all partitions left the booking out in silence.

**Cause.** Three filters dropped the partitions that the node could not read, so they looked empty.

**Fix.** A base chain now also publishes the sides that the process can't read, and whether its ledger has ever admitted the account. `spanning/records.rs` gives every partition that is listed, opened or cited a fate, and a missed one keeps its reason. A cited one that is missed fails the read.
A separate read of the base chain for this list was considered. The base chains are among the parts already, and publish their sides before any read sees a new state, so it would only have added a barrier.

Two cases remain in which a gateway has no way to know. It can't name the base chain of a ledger that it has never heard of. On an empty disk it can't tell a ledger that admitted the account after the genesis, and removed it, from one that never did; a lookup then names that ledger in `passed_over` and doesn't fail.

A model that tested this fix got a final `unauthorized` from a `local` lookup at a gateway that had missed a readmission. Such a refusal is now confirmed by the validators, as it is when the partition is named. Only its script shows that.

**Test.** The first two of `gateway/tests/api/spanning.rs`, and `a_gateway_that_lacks_a_charter_denies_no_booking_with_that_ledger`.

**Cost.** At such a gateway, a lookup of a key under which nothing stands now fails, and must name the partition.
