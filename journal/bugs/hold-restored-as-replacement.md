# A recovery restored a plain hold as a replacement

**Seen.** An account booked a room, cancelled, held the same room, and paid. The evidence had both bookings, but neither the cancel nor the payment. The recovery made the hold a replacement of the first booking, and listed no doubtful unit.
Cancelling that booking again, as the manual advises, ended the hold too, and the room was sold again.

**Cause.** A certificate doesn't say what a hold replaces. Two bookings of one account on one unit were taken for an original and its replacement, even where the operation said otherwise, and the guess then counted as proof.

**Fix.** A hold's operation is now read from the evidence, and rules the guess out. Without it the guess stands, since ending the original could lose a paid booking. But the plan names the original, and its units stay off sale.

**Test.** `a_hold_on_a_unit_whose_cancellation_is_unproven_keeps_it_off_sale_when_that_is_repeated`.
