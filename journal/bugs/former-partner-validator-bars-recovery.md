# A validator that had left the partner didn't know of its consent

**Found by** a tester (a model), with `former-partner-validator-bars-recovery`. It came from [another fix](shared-partition-recovered-under-old-rules.md).

**How it showed.** A validator of two ledgers left one, which later consented to rules 3. In the other's recovery it refused to sign a plan that took up those rules, and its own plan stayed on rules 2.

**Cause.** It read the consent from its own copy of the partner's base chain, which it still runs and which gets no more blocks.

**Fix.** A copy can show a consent, but not that there is none. Unless it shows the newest rules, the partner's validators are asked too, and the higher answer counts. That also covers a member whose copy lags.

**Cost.** Up to 3 s for each such partner, only where a partition is on older rules.

**Test.** `a_validator_that_has_left_the_partner_learns_of_its_later_consent` in `chimera/tests/service/recovery/mishaps.rs`.
