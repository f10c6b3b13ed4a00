# An operator's batches waited for a partner's decision

**Found by** the simulator, in one of 500 seeds in which a ledger joins. The bug came with the dates of rules 3, and was never released.

**How it showed.** A move home was never ordered, and no leader was replaced for it (P6).

**Cause.** A gateway dates its batches once it has seen a block of rules 3 committed, and validators admitted a date only once they had too. A faulty partner's decision of the first such block had counted at the gateway, and not at the
ledger's validators. They took every later batch for early.

**Fix.** A ledger's own business is screened by the rules of that ledger's decided block. It has decided whatever anybody has seen committed, and its next block has no older rules.

**Cost.** None.

**Test.** `an_operators_dated_batch_is_admitted_once_its_own_ledger_has_decided_a_block_of_rules_3` in `inventory/tests/inventory/upgrading.rs`.
