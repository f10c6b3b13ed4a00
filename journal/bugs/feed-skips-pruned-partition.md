# A feed of all partitions skipped a new partition's pruned changes

**Found** by a model that tested 0.4.0. A cursor from before a partition opened got an empty page once that partition's bundle had been pruned, in place of `cursor_pruned`.

**Cause.** A partition that the cursor lacks was read as by a new reader, who accepts any gaps.

**Fix.** The cursor carries the last day on which it had a position in every partition. Pruning of changes from that day on, in a partition that it lacks, is `cursor_pruned`. Refusing any gap would have been simpler, but would end an account's feed whenever it first books in a partition that others have long used.

**Test.** `only_pruning_of_changes_since_a_cursor_was_complete_overtakes_it_in_a_new_partition`.

**Cost.** Twelve bytes of the cursor. The day is by the gateway's clock, and stands under an unused partition's id, since clients of 0.4.0 check a cursor's form. A cursor of 0.4.0 gets its day with its next page. While a ledger stays dark the day stands still, so after a week such a first booking can get a needless `cursor_pruned`.
