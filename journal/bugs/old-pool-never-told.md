# An old pool that was shared later stayed pending

- **Found by** a tester (a model), with `old-pool-shared-later-stays-pending`.
- **Cause.** A mirror takes all partitions for told of old pools.
- **Fix.** The gateway asks once all that was sent has arrived without the pool.
- **Test.** Only the script, which needs the program of 0.3.0. It takes a pool that has never left its base chain, and no fixture has one. A test on a fixture's other pools passed without the fix too, and was removed.
- **Cost.** None known.
