# After a merge, one account's lapsed holds kept everybody waiting

**Found by** the model that made lapsed holds end in steps, as that fix's cost (`merge-ends-all-lapsed-holds.md`).

**How it showed.** Every booking, confirmation and cancel in the partition was `busy` for one block for each 20,000 pools of lapsed holds.

**Cause.** Until the last step a unit can be free and yet in an open hold, so all commands were put off.

**Fix.** A side notes the pools in which lapses have freed units. Only a booking of those pools, and a command that names a lapsed hold or its partner, now waits. A booking that lacks units is put off, as it is for any overdue hold.
The pass that finds a cap's owners goes on meanwhile, since bookings change them.

**What is left.** Bookings of those very pools still wait. To take such a unit, a booking would have to end its hold first, and no index leads from a unit to its hold. Passing over those units would not give the lowest free ones.
Other holds expire only after the last step, though none can be confirmed late.

**Built, and not kept.** Letting those bookings run passes the test that is expected to fail, and breaks P2. A new hold took a unit of a lapsed one, whose end then cleared that unit's deadline. Once the new hold was overdue,
its room read as booked and its seat as pending. [The wait is no longer than in 0.2.0](../promises-since-0.2.0.md), but for the gaps between blocks, so that risk isn't worth a second try.

**Cost.** About 128 bytes for each such pool, until the merge is settled.

**Tests.** `after_a_merge_a_booking_waits_for_no_other_accounts_lapsed_holds` in `inventory/tests/inventory/stalls.rs`. The test after it shows what is left, and is expected to fail.
