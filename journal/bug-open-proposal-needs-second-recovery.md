# A proposal that is open during a recovery needs a second one

**Found** on 2027-01-08 by a model that tested recoveries.

**How it shows.** A partition whose proposal was open during a recovery doesn't start, since the replaced disks can't show that they never voted there. A second recovery starts it.

**Attempt.** Witnesses on their first disks were let to vouch for that. It passed its test and the script, but was one change with [an attempt that lost bookings](bug-plan-needs-block-that-nobody-has.md), and was undone with it. Nobody else had tried it.

**Test.** `recovery/additions.rs` in the service suite shows that the status calls for the second recovery.
