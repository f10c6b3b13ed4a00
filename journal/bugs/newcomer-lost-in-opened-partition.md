# A change of validators counted newcomers that had lost records of an opened partition

**Found** on real processes, by a model that tested the repair of damaged logs (`repair-while-apart-stops-partition-at-join`).

**How it showed.** Two of the hotel's validators repaired a shared partition that made no joint blocks. Rail then took them on with a third of its weight, and had no quorum there.

**Cause.** Such a validator can't know that it never voted for the other ledgers, so it waits for a block of theirs. The check of newcomers knows that, but called them only in listed partitions.

**Fix.** The question that [finds clashing charters](rival-charters-meet-at-a-validator.md) also names the ledger's sides, and a validator says if it is lost in one. The change is then refused, and the validators can be added one at a time. Calling each opened partition would have taken a transport for each of up to 4,096.

My first version took a side that a validator merely had not begun for lost, and so refused every such newcomer. The script's control showed that.

**Cost.** `--dry-run` has no operator's key, and doesn't ask.

**Test.** `a_newcomer_that_has_repaired_a_partition_without_joint_blocks_does_not_count`.
