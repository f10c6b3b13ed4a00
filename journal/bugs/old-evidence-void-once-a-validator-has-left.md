# Evidence from before an earlier recovery was void once any validator had left

**Found by** a model that reviewed the manual's limits.

**How it showed.** After a recovery one validator was removed, as the manual advises for a lost key. A second recovery then ignored all older evidence.

**Cause.** A leaver's key may leak, so the plan refused the whole set, whoever had signed.

**Fix.** A quorum of such a set counts if its signers that remain, with the same keys, weigh more in the present set than the faulty can. A correct validator has then executed the block and voted to decide it. At worst the block had only a polka, and a plan keeps such blocks anyway.

**What no fix can lift.** With fewer, leaked keys and faulty validators could have made the very same signature for an invented block.

**Cost.** None.

**Tests.** The first two in `inventory/tests/inventory/retired_evidence.rs`.
`leaked_keys_and_one_faulty_validator_can_make_the_very_certificate_that_a_retired_set_has_made` in `indistinct.rs` makes the same bytes for a sale that took place and for one that never did.
