# A ledger that had opened a partition could approve no proposal

**Found** on real processes, by a model that tested them.

**How it showed.** Its approval of a proposal of 0.3.0 was refused as `rival_addition`, also with `--replace`.

**Cause.** An approval is refused if the ledger has a later partition, and every opened partition's id lies above the listed ones.

**Fix.** Under rules 5 only listed partitions count. A proposal for the very ledgers of an opened partition is still refused.

**Cost.** None.

**Test.** `a_ledger_that_has_opened_a_partition_can_still_approve_another` in `inventory/tests/inventory/first_use.rs`.
