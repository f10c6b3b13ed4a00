# A recovery sold a room that an attestation proved to be booked

**Seen.** A model testing 0.4.0 found it. The plan counted the certificate, restored the booking with its room from before an amendment, and listed the attested room for sale.

**Cause.** The leaves of `attest` were dropped.

**Fix.** An attestation now gives its booking's units, confirmation, deadline, released legs or end, or the whole booking if nothing else does. Its booking is found by hashing the few operations that could name each. If none fits, its units are doubtful.
The first version let an attested original take a unit from its own held replacement, which revoked a paid booking. A model that tested the fix found that. It also found that a bundle which only attestations prove stays lost, with its units off sale, if one ledger has no leg left or the ledgers date it differently.

**Test.** `an_attestation_restores_the_booking_as_it_found_it` and `an_attestation_of_its_original_takes_no_unit_from_a_replacement`.

**Cost.** None. The attestation's own key is still not restored.
