# A faulty partner kept a ledger's last validators from handing over

**Found by** the simulator, in seed 4400001118 of fec3ed5, one of 500 in which a ledger joins. The bug came with [another fix](dropped-fork-spreads.md), and was never released.

**How it showed.** A ledger replaced its only validator, beside a Byzantine partner. In their shared partition the successor never heard of the handover, so the ledger's units could never leave that partition (P6).

**Cause.** A replica sends no handovers or blocks once all of its own ledgers have left its line. The partner had named the validator in one of two rival sets, and gone on with the other.
When the validator left its real ledger, the partner's was the only one that it had, and it fell silent.

**Fix.** A validator also counts a ledger that it has just left, until it has a block that the next set has decided.

**Cost.** A validator that returns with one ledger's dropped fork, and whose disk ends just as it left another, serves that fork in their shared partition until it has a later block of the other. One that is in both ledgers already did.

**Test.** `a_partner_cannot_keep_a_ledgers_last_validators_from_handing_over_by_naming_them_on_a_line_that_it_leaves` in `consensus/tests/scenarios/partner.rs`.
