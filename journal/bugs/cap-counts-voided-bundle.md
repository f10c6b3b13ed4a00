# A bundle that a merge voided counted against a cap

**Found by** a tester (a model), with `cap-counts-voided-bundle`.

**How it showed.** A booking on the base chain waited for the verdict on a bundle of the same capped pool. The merge voided the bundle, and the booking was refused as `max_per_account`, though the account had never held a unit.

**Cause.** A gateway believed a whole count once the committed height had passed the count's block. A solo block is passed by the merge's child, which is the very block that voids.

**Fix.** A count from before the last merge is worth nothing, and the next round counts again (`Inventory::surely_held`). The count of the booking's own partition, which was believed as it came, is judged alike.

**Cost.** One more round for a booking that is counting during a merge.

**Test.** `a_count_never_includes_a_bundle_that_a_merge_voids` in `inventory/tests/inventory/capping.rs`.
