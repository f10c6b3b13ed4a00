# A rush on a capped pool got almost no outcomes while winners cancelled

**Found** by a tester (a model), with `capped-rush-never-answers`. It is fixed in part.

**How it showed.** 200 bundles a second wanted rooms under a cap of 20, and winners cancelled after half a second. Of 2,000, only 84 had an outcome within 10 s, or 171 if all came from one partition.
Release 0.2.0 answers them all after about 6 s, but its refusals don't rest on a count. So the stall came with the fixes for [false refusals](false-cap-refusals.md).

**Cause.** A cancelled unit's part of the cap came back only through a settled block, a pull and the base chain. So the account was never at its cap, and nobody could be refused.
Nor would a gateway have seen it if it had been, since every count leaves out what was booked during the round.

**Fix.**

- The partition that is charged for more than half of a cap books again at once what the account has released there. Its units never pass its charge, whichever blocks a merge voids.
  A charge for older bookings may itself pass the cap, so it is used only once the base chain has given out quota, which shows that it doesn't.
- The other partitions do so by turns of 2 s of block time, so that one comes to have most of the cap. Left to chance, that took 5 to 20 s, and one of the script's two runs failed.
- A gateway's next round first asks the partition where it had to leave out the most, and takes that count whole. What the others count afterwards was held from before it until after it.

**Cost.** In a rush nearly all of an account's winners are in one partition, and its bookings in the others are refused, truly. A round that asks one partition first takes a block longer.
A partition with older bookings stores an entry for each account that has had a grant.

**Still open.** A cap can't gather if half of it stays booked elsewhere, or if no partition has as many units as the cap. Under a cap of 150, with 100 rooms in each of two partitions and 4,000 bundles a second, half had no outcome within 10 s.
Gathering takes 5 to 10 s, and up to half of the bundles of a rush's first 5 s are `pending`. In four runs, 98 to 100% of those of the next 10 s had an outcome. From one partition all had, in a median of 0.2 s.

**Tests.** In `inventory/tests/inventory/capping.rs`, `the_partition_with_most_of_a_cap_books_again_what_was_cancelled_without_a_pull` and the three after it, of which the first is expected to fail.
In `gateway/tests/api/capped_pulls.rs`, `an_account_at_its_cap_is_refused_while_its_units_elsewhere_keep_turning_over`.
