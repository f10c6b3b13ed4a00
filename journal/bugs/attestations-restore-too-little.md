# A recovery misread attestations in three ways

**Found by** a tester (a model), after [attestations became evidence](recovery-ignores-attestation.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `attestation-restores-one-of-two-moved-legs` | Of two moved legs only the first came back moved, and the other's room was sold again. | Amendments of one moment counted as copies. | They are copies only for the same leg. |
| `operators-attestation-revives-cancelled-leg` | A cancelled leg stood again. | Only an account's attestation showed that a leg was gone. | An operator's shows that for its own legs, and on a base chain the end of the booking. |
| `second-recovery-revokes-restored-hold` | A restored held replacement was revoked, and its room sold. | An inferred amendment has the attestation's time. The next plan read its record as a real one, later than the hold. | Such a record, known by its reason, revokes no replacement. |

**What stays.** In a shared partition an operator's attestation that finds all its legs gone can't tell whether the others' went too, so it changes nothing.

**Cost.** The planner keeps the ledger of each leg.

**Tests.** The last four in `inventory/tests/inventory/partial_proofs.rs`.
