# An earlier recovery's list reopened a unit that a later lost booking had

**Found by** a model, after [another fix](later-list-reopens-lost-booking.md).

**How it showed.** The operator lifts its closure and loads the first recovery's `closed-twice.csv`, and one of its rooms is sold. A second recovery loses all that. The room is closed again, by the first recovery, and so is in
none of the new lists. The operator lifts the closure once more, loads the old list as the manual says, and the room is sold a second time.

**Cause.** Step 6 took lost certificates only out of the new lists.

**Fix.** It takes them out of every list that may still be loaded, and the plan says so if the ledger may have been recovered before. The program can't do it, since only the marketplaces have those certificates.
Listing such units again was [the other bug](later-list-reopens-lost-booking.md).

**Cost.** None.

**Test.** `a_second_plan_has_a_lost_sale_taken_out_of_the_first_ones_list` in `chimera/tests/service/recovery/mishaps.rs` does what the plan says, and without the fix sells the room twice.
