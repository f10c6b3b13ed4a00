# A censor stayed leader, since validators had forgotten the gateway that complained

**Found** by seed 72026 of the simulator, on 1a5dfae. It was the only failure in 640 fresh seeds.

**How it showed.** A leader ignored a gateway's batches for 80 s, until the run ended. Only one of the three correct validators voted against it.

**Cause.** The gateway had restarted. The other two saw its old connection break only after it had shown its credentials again, and so forgot them. A validator asks an unknown peer for those in answer to a batch, a read, a fetch or a subscription.
It dropped a complaint in silence, and most validators get nothing else from a gateway.

**Fix.** A complaint gets the same answer, so its next repeat comes with the credentials.

**Cost.** None.

**Test.** `a_complaint_gets_through_to_validators_that_have_forgotten_the_gateway` in `consensus/tests/scenarios/powers.rs`.
