# The gateway of a region that had been cut off said that it was ready

**Found** on real processes by a tester (a model), with `gateway-of-cut-region-says-ready`.

**How it showed.** A gateway and a validator were cut off together during 2,000,000 bookings. Afterwards that gateway alone was far behind, and `/readyz` said `ready` for up to 8 s of that time.

**Cause.** [An earlier fix](one-partitions-lag-makes-gateways-unready.md) took any one validator's answer as proof that the gateway had not been away.

**Fix.** A gateway has also been away if the quorum of every ledger that it watches was out of its reach.

**Cost.** If all those ledgers were down, the gateways count that as their own absence. They were unready during it anyway.

**Test.** `a_gateway_that_reached_no_ledgers_quorum_was_away_although_a_validator_answered` in `gateway/src/router/mod.rs`.
