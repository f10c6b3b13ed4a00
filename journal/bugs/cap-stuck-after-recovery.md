# A cap that was changed after the backup stopped a pool's sales

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code. An earlier one had seen a cap refuse at half its size.

**How it showed.** A cap was raised and lowered again after the backup. After the recovery the pool's bookings stayed `pending`, and setting the rule again didn't help.

**Cause.** The recovered base chain numbers its new round by the backup's time. The shared partition had a later round, so it ignored that one, and the base chain waited for its report for ever.

**Fix.** Under rules 3 a partition answers an older round with its own, and a base chain that hears of a later round than its own begins one above it. Taking the older round would have broken the search for units' owners, which goes by rounds.

**Cost.** None.

**Test.** `a_cap_that_was_changed_and_changed_back_since_the_backup_holds_no_sale_up` in `chimera/tests/service/recovery/mishaps.rs`.

That fix was too narrow, and [a later one](recovery-leaves-policies-apart.md) has replaced it.
