# A booking stood after its revocation was committed

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`revoked-booking-stands`).

**How it showed.** A merge voided a booking's block, the client repeated it, and it stood, although the hotel's revocation had been committed.

**Cause.** The order was taken on the evidence of an unsettled block. It outlived the merge, found no booking, and counted as carried out.

**Fix.** Under rules 3 the order is put off until the booking's block is settled, as a refusal already was. The gateway sends it again.

**Cost.** Revoking a booking that was made a moment ago takes a few more blocks.

**Test.** `a_booking_that_may_be_voided_is_not_revoked_yet` in `crates/inventory/tests/inventory/counting.rs`, which also shows the result under rules 2.
