# A recall took all of a partition's units, or none

Models testing 0.4.0 found the first two, and the third was a known issue.

| How it showed | Cause |
|---|---|
| One booking of one room sent 100 placed rooms to the base chain for good. | A recall named only pools. A refusal also needed the holder to be empty, so a booking of a taken seat would drain it too. |
| A rival's holds of 1 ms, once a second, kept four free suites `sold_out` for an account. | They lay in a partition of the genesis that was closed to it. Only opened ones had recalls, and each hold began the 5 s of idleness anew. |
| A booking stayed `pending` while such a partition's partner was dark. | Nobody could confirm that it was closed, and nothing could fetch its units. |

**Fix.** Under rules 5 a recall says how many units it wants, among which, and in which pools. The gateway plans it like a pull, from what validators have surveyed, and the holder picks the units, so that concurrent recalls get different ones. A refusal counts the units that a quorum has surveyed, and needs no recall.
A partition of the genesis is recalled from too. It gives pulled units, and placed ones only in a solo block. Validators say at once which pools have pulled units to spare there.

**What was not chosen.**
- Sending a pulled unit home as soon as a hold ends needs no gateway, but a rival could book and cancel instead, and every rush with cancellations would pull each unit again.
- Naming exact units would have all bookings of a rush ask for the same one.
- Demanding a quorum's word that a closed partition has no pulled units would make each such refusal depend on a survey, of which an inquiry carries only 100 pools.

**Cost.**
- A refusal waits up to 3 s if a closed partition has pulled units that might serve. A booking that hears of none in time is still refused. So was [the first one of a pool](first-booking-missed-pulled-units.md) that its partition lacked.
- An account learns one bit more of a closed partition, and can make blocks there within its budget of pulls. In a long outage recalls end when pulls do, or they would use up the solo blocks.
- A recalled unit has no claim. If another booking takes it first, the next recall follows a second later. If the booking gets another unit meanwhile, the recalled one stays on the base chain.
- A booking that nothing can serve stays `pending` while an unfollowed holder has some of the pool's units in doubt at every survey.

**Tests.** Two in `inventory/tests/inventory/homing.rs`, `a_recall_takes_only_the_placed_units_that_it_asks_for` in `first_use.rs`, and three in `gateway/tests/api/admissions.rs`, which used to expect `pending` beside a dark partner and now demand the outcome. The simulator sends no recalls.
