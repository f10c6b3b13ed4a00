# Repeating a booking that an attestation had restored got `key_reused`

**Found by** a tester (a model), with `attested-bookings-repeat-is-key-reused`.

**Cause.** A booking that is restored without its operation's digest takes any repeat that could have given its holds. Those of an attestation lack cancelled legs, have amended units, and may be of a hold that was confirmed.

**Fix.** Such a booking has another stand-in for its digest. A repeat then fits if it has each attested leg on that ledger with as many units, and the same terms. It is answered with the attested holds.

**Cost.** Another body of that shape under the same key is taken for the repeat.

**Test.** `a_booking_that_had_changed_before_its_attestation_can_be_repeated` in `inventory/tests/inventory/partial_proofs.rs`.
