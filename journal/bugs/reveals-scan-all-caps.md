# Making an account known went through every cap

**Found** by a model that went through the loops of execution. No release has it.

**How it showed.** Only in the test below. A block can reveal 2,000 accounts, as when a partition is added, and each looked at every capped pool.

**Cause.** An account takes over the shares that were kept under its alias, and nothing said which pools have one.

**Fix.** A side keeps an index of those shares. It follows from the caps, so no snapshot has it.

**Cost.** An account's first share of a pool looks through that pool's other shares.

**Test.** `making_accounts_known_in_a_partition_costs_no_more_for_its_many_caps` in `crates/inventory/tests/inventory/stalls.rs`.
