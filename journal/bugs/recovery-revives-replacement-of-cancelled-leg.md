# A recovery brought back a replacement whose original was cancelled by its legs

**Found by** a tester (a model), with `recovery-revives-replacement-of-cancelled-leg`.

**How it showed.** A lost cancel listed every leg of a booking, and so ended its held replacement too. After a recovery from certificates that replacement was held again, and could be confirmed.

**Cause.** The plan took such a cancel for the booking's end only if a revocation had taken other legs before. Otherwise it left that to the execution, too late for the replacement.

**Fix.** The plan now takes any cancel of the last legs for the end, with its time.

**Cost.** None.

**Test.** `a_lost_cancel_that_lists_every_leg_ends_the_held_replacement_too` in `inventory/tests/inventory/lost_changes.rs`.
