# A late recovery brings back the held replacement of a booking that has ended since

**Found by** a model that tested recoveries for late evidence. This is how 0.5.0 left it. [One rule for late evidence](../late-evidence.md) has fixed it since, and its tests pass.

**How it showed.** A held replacement was lost, and after the recovery the hotel revoked the original for fraud. A second recovery brought the replacement back `held`, and it could be confirmed.

**Cause.** A plan weighs no kept booking that has ended, and a list's open replacement without a standing original is restored as a plain hold.

**Test.** `a_lost_replacement_ends_with_an_original_that_was_revoked_since` in `inventory/tests/inventory/late_evidence.rs` is expected to fail.
