# `search --same-units` said 0 beside 45 shared rooms

- **Found by** a tester (a model).
- **Cause.** The command printed the API's `free`, which is that of one partition. The rebalancer needs it to stay so.
- **Fix.** If a shared pool has free units elsewhere, the command reads the numbers in each partition that has any, and intersects the pools' unions. A unit that moves between two reads counts once. `check` would give the same, but only to an account and for 31 pools.
- **Test.** `same_units_counts_the_shared_units_of_other_partitions` in `chimera/tests/service/searching.rs`.
- **Cost.** A second search, and then a read for each pool and partition with free units. It misses what `elsewhere` misses.
