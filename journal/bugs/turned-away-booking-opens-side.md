# A first booking opened a side although a partner had left, or overlap was lacking

- **Found by** a tester (a model), with `turned-away-booking-opens-side`. The booking got an error, yet the hotel's side was open for good, and had all its rooms.
- **Cause.** Only operators are shown a ledger's partners, so an account's gateway learned of a leaving from the refused pull, beside the granted one. Overlap was judged only in the partition, after the pulls.
- **Fix.** Before any pull, the gateway asks each member's validators for its consent, as a `check` does. It also judges overlap by the base chains' sets.
- **Test.** `a_first_booking_opens_nothing_if_a_partner_has_left_or_requires_overlap`.
- **Cost.** At a gateway without the operators' keys, an account's first write in a partition takes a round trip more, and up to 250 ms more while others ask too. Its very first one also waits for its declaration, which takes a block. Nothing opens while a member is dark.
- **Later.** The question [goes into a block](suspension-in-flight-opens-side.md) since rules 6, which also mends a ledger at its limit of partitions.
- **The false `unauthorized`** after a new ledger's consent was seen once, and has no test. It didn't repeat in 36 first bookings just after `ledger add` or `partners allow`, with one marketplace and with two. One lead is that `Introductions::note_refusal` dates a refusal by the last request, although a pull that has been under way for 3 s answers an earlier one.
