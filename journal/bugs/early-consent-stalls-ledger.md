# A consent to new rules that came too early stalled the ledger

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** `operator upgrade` was run when four of seven validators had the new release. It didn't commit, and bookings stalled again and again from then on.

**Cause.** The batch stayed pending. Each new leader put it in a block, which the old validators refused.

**Fix.** The gateway signs a consent only once a roll call has shown a quorum that knows the rules.

**Cost.** A consent takes a read barrier and a roll call longer.

**Test.** `a_consent_is_not_signed_until_a_quorum_is_seen_to_know_the_rules` in `gateway/tests/api/validators.rs`. It has silent validators in place of old ones. The tester's script has real ones.
