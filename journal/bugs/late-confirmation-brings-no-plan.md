# Late evidence of a confirmation didn't bring its expired hold back

**Found by** a model that tested recoveries for late evidence, with `late-confirmation-brings-no-plan`.

**How it showed.** A hold was in the backup, and its confirmation was lost, so it expired after the first recovery. Given both certificates, `recover plan` said that the ledger needs no recovery. With another reason for a plan, the paid booking stayed expired as well.

**Cause.** A plan weighed only the kept bookings that stand, and its list could change only those.

**Fix.** A confirmed booking can't expire, so the expiry is of the chain that had lost the confirmation. The plan takes such a hold for a lost booking, whose answer it reads from the kept blocks. So the existing weighing decides about later sales of its units, and about the booking that it replaces.
Under rules 5 the book then takes the units again and appends a second change of state, if every ledger lists the confirmation. A cancel that found the hold expired makes it come back cancelled.

Two things had to follow. A certificate doesn't name its hold, so the amendments are now matched to their bookings before the contested units are gathered. And a gateway's disk can now show both an expiry and a confirmation, of which a later recovery must believe the confirmation.

**What stays.** A hold that has lapsed in the outage of this very recovery isn't brought back, since a second merge could still end it. Nor is one that was only extended.

**Cost.** A feed can show `booked` after `expired`, though only after a recovery. A plan reads the kept bookings twice if it has both unplaced amendments and lost bookings.

**Tests.** The first five in `inventory/tests/inventory/late_evidence.rs`.
