# A consent to new rules counted validators that couldn't vote

**Suspected** on 2027-01-08 by a model that read [an earlier fix](early-consent-stalls-ledger.md), and confirmed by the test below. It was not shown on real processes.

**How it showed.** Of four validators one runs 0.2.0, and another has lost its disk or has dropped blocks. The check passed, though only two could vote for a block with the consent.

**Cause.** It counted whoever answered the roll call with the new rules.

**Fix.** A validator also has to be able to vote on the base chain, or merely be catching up, as for a change of validators. The refusal gives each one's reason.

**Cost.** None.

**Test.** `a_validator_that_knows_the_rules_counts_toward_a_consent_only_if_it_will_vote` in `gateway/src/http/vetting.rs`.
