# Adding a partition stopped a base chain that had many rules

**Found** by a model that tested on real processes and had written none of the code (`partition-add-with-many-rules-stops-base-chain`).

**How it showed.** With rules on 6 million pools, the base chain stopped as soon as the new partition answered.

**Cause.** The block that opened the channel sent the ledger's whole policy.

**Fix.** Under rules 3 each block sends up to 8,192 items, in order of pool, while the channel keeps up. Snapshots have the next pool's number. Changes go out as usual meanwhile, and a pool's whole policy follows in its turn, or ahead of its first units.

The accounts and the introductions to other partitions come last. Earlier, a booking could be refused for a shared pool that the partition had yet to hear of, and a third partition could send units of a pool whose policy had come only in part.

**Cost.** The new partition takes bookings only once it has every rule. A recovery of a base chain still sends the whole policy in its one block, in which it also goes through every pool.

**Tests.** `a_new_partition_is_sent_the_policy_in_steps` and the one after it, in `crates/inventory/tests/inventory/opening.rs`.
