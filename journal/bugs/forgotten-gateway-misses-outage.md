# An idle gateway didn't follow a ledger into an outage

**Found by** the simulator, in seed 90006899 of fec3ed5, one of 4,000. It has no adversary.

**How it showed.** A gateway restarted, and a few seconds later the leader's ledger went dark. The other ledger went solo and made blocks. The gateway stayed at the last joint block for the whole outage, and didn't know that it was behind.
By the code, its next `latest` read or write there would have ended that.

**Cause.** A validator forgets a follower's credentials when their connection breaks, and the news of the old connection came after the new process had shown them. The gateway followed only the dark ledger's validators, and sent the rest just statuses.
A validator ignored those without saying `Unknown`. [Complaints](complaint-of-forgotten-gateway.md) had had the same flaw.

**Fix.** A status that wants a reply is answered with `Unknown` too, so the follower shows its credentials again.

**Cost.** One small message for each such status. A follower that isn't admitted shows its credentials that much more often.

**Test.** `an_idle_gateway_follows_a_ledger_into_an_outage_although_its_validators_have_forgotten_it` in `consensus/tests/scenarios/powers.rs`.
