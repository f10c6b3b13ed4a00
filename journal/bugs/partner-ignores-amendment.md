# A partner's plan ignored what an amendment proves

**Seen.** The random histories of `full_evidence.rs` found it. From certificates with their operations, a replacement that the hotel's amendment had revoked came back as replaced or expired.

**Cause.** Each plan read only its own ledger's amendments, so the railway guessed another end. For the same reason only the hotel inferred that an amended hold was confirmed, and such a dispute revokes the bundle.

**Fix.** Any ledger's amendment now shows that its booking was permanent, and that an open replacement has ended.

**Test.** `every_ledger_infers_the_same_from_one_ledgers_amendment`.

**Cost.** None.
