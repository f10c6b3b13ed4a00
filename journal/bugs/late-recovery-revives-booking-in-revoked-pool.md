# A late recovery brings a booking back in a pool that was revoked since

**Found by** a model that tested recoveries for late evidence. This is how 0.5.0 left it. [One rule for late evidence](../late-evidence.md) has fixed it since, and its tests pass.

**How it showed.** A booking was lost, and after the recovery the operator revoked its pool. A second recovery was given the certificate, and the booking came back `booked`.

**Cause.** An order is dropped from the state once it is carried out, and its key's record has only a digest of the operation. So a plan can't tell that a pool was revoked after a booking was made.

**What a fix would take.** Each side would keep its orders on pools, with their times, for as long as it has the pools. That changes snapshots, and wasn't tried. The manual now says to repeat such revocations.

**Test.** `a_lost_booking_does_not_come_back_in_a_pool_that_was_revoked_since` in `inventory/tests/inventory/late_evidence.rs` is expected to fail.
