# An old pool that was shared later stayed pending

- **Found by** a tester (a model), with `old-pool-shared-later-stays-pending`.
- **Cause.** A mirror takes all partitions for told of old pools.
- **Fix.** The gateway asks once all that was sent has arrived without the pool.
- **Test.** Only the script so far.
- **Cost.** None known.
