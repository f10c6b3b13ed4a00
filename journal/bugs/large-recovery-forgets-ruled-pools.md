# A large recovery left the base chain without some pools that had rules

**Found by** a tester (a model), with `large-recovery-restocks-pools-with-rules`. [An earlier fix](base-chain-forgets-pool.md) was incomplete.

**How it showed.** The base chain had forgotten 22,000 pools with a rule. After the recovery an import without `--restock` put a withdrawn room on sale, and it was sold twice.

**Cause.** The recovery left it to a pool's rule to tell the base chain of that pool, and then dropped the rules that didn't fit its block.

**Fix.** If anything doesn't fit, the plan is made again and names every forgotten pool first. If those names don't fit either, it recounts, as it does for pools without rules.

**Cost.** Such a plan is worked out twice, and has room for fewer rules.

**Test.** `more_differences_than_a_block_can_list_do_not_bar_a_recovery` in `inventory/tests/inventory/amending.rs`.
