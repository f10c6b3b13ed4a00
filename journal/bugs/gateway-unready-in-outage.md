# A gateway that started while a ledger was dark never got ready

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** With air dark, a restarted gateway booked hotel and rail when it was asked directly. Its `/readyz` said 503 for the whole outage, so a balancer lost each gateway that restarted.

**Cause.** Readiness needed every partition to have heard a quorum of each of its ledgers since the start.

**Fix.** Once one partition is ready, a gateway no longer waits for those in which it has caught up with all ledgers but dark ones. A ledger is dark if the roll call on its base chain finds no quorum. An
operator's gateway doesn't follow a partner's base chain, and takes it from the shared partition being solo. Operations that need the dark ledger still get `behind` there.

Validators are unchanged, since a rolling restart takes their readiness for leave to stop the next one.

**Cost.** When the dark ledger returns, the gateway may say for a moment that it is ready, while it still catches up with that ledger.

**Test.** `gateways_that_start_while_rail_is_dark_get_ready` in `gateway/tests/api/outages.rs`.
