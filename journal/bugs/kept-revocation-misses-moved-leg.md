# A revocation that only the base chain has kept misses a moved leg

**Found by** a tester (a model), after [another fix](recovery-loses-acknowledged-revocation.md).

**How it shows.** Lost blocks moved a leg within a pool or into it, and the pool was then revoked. The base chain has kept the order, and the recovery delivers it again. The booking stands.

**Cause.** A redelivered order runs while moved legs wait and before lost bookings return, since those may be later than it.

**An attempt that was undone.** The plan dated each such order by the base chain's record of the `revoke`, and ended the legs that had got covered units by then. That compares two chains' clocks. With the base chain's leader 3 s ahead, a tester lost a certified booking that was made after the revocation (`recovery-revokes-booking-made-after-revocation`). A margin would only move the limit, and no booking may depend on clocks. A missed revocation can be repeated, and a false one can't be taken back.

**Why no plan can tell.** No certificate shows how many transfers its partition had received, so nothing but time orders it against the order. Revoking every leg that was covered both before and after would end one that left the pool unseen and came back later. A gateway's disk shows the revocation itself.

**Tests.** In `inventory/tests/inventory/lost_changes.rs`, `such_a_revocation_ends_what_lost_blocks_had_booked_or_moved_in_its_pool_before_it` is expected to fail, and `such_a_revocation_ends_no_later_booking_whatever_the_base_chains_clock_says` guards against the attempt.

**Shown by tests.** `indistinct.rs` has two pairs of histories that leave the same evidence and end oppositely. In the first the order arrives just before or just after the move, and the base chain is kept from before its acknowledgement.
The second rules out the next idea, which was therefore not built: that the partition tell the base chain at which height each order arrived. The leg is moved within its pool, and then stays or leaves it unseen. The certificate and the base chain are equal byte for byte, and the order arrives in blocks whose headers differ only in hashes. Moving the passengers and then revoking the train is the usual way, so a plan that ended such legs would end standing bundles.
