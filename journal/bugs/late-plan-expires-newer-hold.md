# A late recovery ended a replacement that was held since the first

**Found by** a model that tested recoveries for late evidence.

**How it showed.** The cancel of one leg was lost. After the recovery the customer got a held replacement of that booking. A second recovery restored the cancel, and the hold read `expired` 50 minutes before its deadline.

**Cause.** No leg can be cancelled while a replacement is open, so `restore_fate` took a restored cancel for proof that the replacement had ended. Late evidence can be older than the hold, and a list has no times by which the execution could tell.

**Fix.** The plan has the times, so it now draws that conclusion, unless the cancel is shown to be older than the hold. Under rules 5 the execution releases cancelled legs beside an open replacement that has none of their units.

**What was rejected.** Leaving the cancel out of the plan would lose a proven change, and revoke the whole booking if a lost one had taken the leg's unit.

**What remains.** The hold still ends if it has a unit of the cancelled leg, or if the late evidence revokes a leg, amends the original or ends it. Three tests that are expected to fail show that.

**What was tried against that.** The hold took over the units that it shared with whatever was cancelled, and outlasted its original. That was undone, since a plan assumes that a held replacement has a standing original.
A model's random stories showed that a further recovery from the old backup made such an unpaid hold `booked` if it had lost a leg, and revoked it if it had a held replacement of its own.

**Cost.** In any recovery, a replacement that ends in this way counts among the changed bookings, and its units are no longer listed as doubtful. A list of 0.4.0 that is carried out after the upgrade may leave such a hold open until its deadline.

**Test.** `a_late_cancel_of_a_leg_spares_a_replacement_that_was_held_since` in `inventory/tests/inventory/late_evidence.rs`. `a_late_cancel_frees_no_unit_that_a_standing_replacement_has` and `a_lost_cancel_of_a_leg_shows_that_an_older_replacement_had_ended` guard what had held before.

**Since 0.5.0.** [A later attempt](../late-evidence.md) has mended most of what was left.
