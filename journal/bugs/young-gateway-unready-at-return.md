# A gateway that had just started left service at a partner's return

**Found** on real processes by a tester (a model), with `young-gateway-unready-at-return`.

**How it showed.** A gateway started while rail was dark, and became ready. Rail returned 8 s after that start, and the gateway was unready until it had caught up with rail.

**Cause.** For 15 s after a start, as after an absence, a gateway didn't trust its finding that a ledger was dark, since its own connections might be missing.

**Fix.** After a start it trusts that finding once the ledger is out of reach, which takes 6 s without a quorum and then a roll call. Trusting any roll call would keep a gateway that was slow to connect ready through its whole first catch-up.

**What is left.** After an absence the 15 s still apply, since connections come back one by one. A request for the status can also bring on a roll call that makes a new gateway ready before it is sure.

**Test.** `a_young_gateway_stays_in_service_at_a_return_unless_it_may_have_been_the_absent_one` in `gateway/src/router/mod.rs`.
