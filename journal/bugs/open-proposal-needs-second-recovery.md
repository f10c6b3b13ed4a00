# A proposal that is open during a recovery needs a second one

**Found** on 2027-01-08 by a model that tested recoveries.

**How it shows.** A partition whose proposal was open during a recovery doesn't start, since the replaced disks can't show that they never voted there. A second recovery starts it.

**Attempt.** Witnesses on their first disks were let to vouch for that. It passed its test and the script, but was one change with [an attempt that lost bookings](plan-needs-block-that-nobody-has.md), and was undone with it.

**Second attempt.** It was landed alone, taking only witnesses' word. A model that tested it sold a unit twice: an empty disk had forgotten that its key had joined the partition's other ledger, so it began the partition as intact,
and the next plan counted it as a witness. One ledger's witnesses can't vouch for another's solo blocks, and an empty disk can't know which ledgers its key has served. A stall is the lesser bug, so this was undone too.

**Test.** `recovery/additions.rs` in the service suite shows that the status calls for the second recovery.
