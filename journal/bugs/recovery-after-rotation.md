# No key could approve a recovery after a rotation

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** The operator's key was rotated after the backups. The base chain knew the old one and the shared partition the new one, and each refused the other.

**Cause.** A plan had one approval for all partitions.

**Fix.** It has one for each. `approve` signs where its key is known, and names the partitions that are left.

**Cost.** The plan's file has a new format.

**Test.** `each_partition_takes_the_operators_key_that_it_knows` in `chimera/tests/service/recovery/mishaps.rs`.
