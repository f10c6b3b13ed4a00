# A recovery lost a revocation that the base chain had kept

**Found by** a model that read the code. A test of the state machine has confirmed it.

**How it showed.** A shared partition was recovered from before a revocation of pools, and the base chain from after it. The bookings stood again, and the base chain still had the key, whose repeat gets its first answer.

**Cause.** A recovery carried out the orders in the base chain's outbox, which drops whatever has been acknowledged.

**Fix.** Under rules 3 the base chain keeps each order with the numbers of its transfers. A recovery gives a partition those that lie beyond what it has received. All its bookings are older than their arrival, so none is revoked that should stand.

**What was not chosen.** Carrying the order out again at a repeat would revoke bookings that were made since.

**Cost.** The base chain keeps each such order until its pools are pruned and later orders have come.

**Test.** `a_revocation_that_a_partition_has_acknowledged_and_lost_is_carried_out_but_none_that_it_has_kept` in `inventory/tests/inventory/amending.rs`.
