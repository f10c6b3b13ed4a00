# A search by prefix with overlap omitted a new pool

**Found** by a model that tested the reads with `overlap`.

**How it showed.** A pool had reached a partition in a block with overlap assurance. A read of that pool showed its units, and a search by prefix at the same height didn't list it.

**Cause.** The catalog of names grows when the pool's own ledger decides a block. Such a read counts a block that only a partner has decided.

**Fix.** A search merges the pools of the undecided blocks that it counts into the catalog's. Putting them in the catalog itself would have needed undoing with every dropped block.

**Cost.** Each page of such a search looks at the names of those blocks' new pools.

**Test.** `a_search_by_prefix_finds_the_new_pools_of_a_block_with_overlap_assurance` in `crates/inventory/tests/inventory/counting.rs`.
