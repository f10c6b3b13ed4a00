# An old pool that was shared later stayed pending

- **Found by** a tester (a model), with `old-pool-shared-later-stays-pending`.
- **Cause.** A mirror takes all partitions for told of old pools.
- **Fix.** The gateway asks once all that was sent has arrived without the pool.
- **Test.** `a_pool_from_before_rules_4_is_sold_in_a_partition_that_never_had_it_once_it_is_shared`.
- **Cost.** None known.
