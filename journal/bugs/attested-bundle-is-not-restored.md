# A bundle that attestations proved stayed lost

**Seen.** A model that tested [the first fix](recovery-ignores-attestation.md) found it. The plans called the bundle restored, but it stayed `unknown` if a leg had been cancelled, if only the operators had attested it, or if one operator's gateway was evidence too.

**Cause.** A bundle comes back only if all its ledgers list it with the same time and verdict. Each took those from the first proof of its own legs, and one with no leg left listed nothing.

**Fix.** Time, verdict and legs now come from the proofs of all ledgers' legs, so the same evidence gives the same entry. A ledger's units still count from the attestation that shows them, since another booking may have had them before. Under rules 5 a ledger can list a booking without holds. It does so only if the account's attestation shows that it has no leg.

**Test.** `inventory/tests/inventory/partial_proofs.rs` has one for each of the three cases, which failed before, and one that half a proof restores nothing.

**Cost.** The planner keeps the partners' records in memory. The plans must still have the same evidence.
