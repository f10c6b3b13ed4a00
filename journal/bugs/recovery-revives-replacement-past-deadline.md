# A recovery brought back a replacement that a confirmation had cancelled

**Found by** a tester (a model), with `recovery-revives-replacement-past-deadline`.

**How it showed.** Confirming a hold cancels a replacement that would outlast its deadline for cancelling. After a recovery from certificates that replacement was held again.

**Cause.** No certificate shows that cancellation, and a restored confirmation only changed the state.

**Fix.** After each story the execution applies the confirmation's own rule to that booking and its partner. The plan can't, since it lacks the other ledgers' deadlines.

**What stays.** The plan still takes the replacement for standing. So it lists its units as doubtful, and if later evidence has ended it otherwise, it reads `expired`, `revoked` or `replaced`.

**Test.** `a_lost_confirmation_cancels_a_replacement_that_would_outlast_the_deadline` in `inventory/tests/inventory/lost_changes.rs`.
