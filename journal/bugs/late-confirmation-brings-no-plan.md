# Late evidence of a confirmation doesn't bring its expired hold back

**Found by** a model that tested recoveries for late evidence. This is how 0.5.0 left it. [One rule for late evidence](../late-evidence.md) has fixed it since, and its tests pass.

**How it showed.** A hold was in the backup, and its confirmation was lost, so it expired after the first recovery. Given both certificates, `recover plan` said that the ledger needs no recovery. The paid booking stays expired. Its units stay off sale, on the first plan's doubtful list.

**Cause.** `Facts::has_late_booking` counts only bookings that the kept blocks lack. Counting this one too would halt the ledger for nothing: `Facts::compare` weighs only kept bookings that stand, and `restore_key` changes only those. With another reason for a plan, the booking stays expired as well.

**What was tried.** The plan took such a hold for a lost booking, and the book took its units again and appended a second change of state. That passed the script and five tests, and was undone after a model that tested it found two new faults:

- A held replacement had expired, and the marketplace had cancelled it in vain to keep the original. The late plan then replaced the original and cancelled the replacement, so the traveler had neither. A vain cancel of one leg also ended the whole hold.
- The hold came back [in a pool that had been revoked since](late-recovery-revives-booking-in-revoked-pool.md).

The first looks easy to mend. The second needs a record of finished revocations, which the state doesn't keep.

**Tests.** `a_late_confirmation_brings_back_a_hold_that_has_expired_since` in `inventory/tests/inventory/late_evidence.rs` is expected to fail, as is the script `late-confirmation-brings-no-plan`. Two tests there guard against the faults above.
