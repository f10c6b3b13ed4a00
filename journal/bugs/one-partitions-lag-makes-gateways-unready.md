# One partition's lag took all gateways out of service

**Found** on real processes by a tester (a model), with `return-makes-default-gateways-unready`. A model had read that an overload would do the same.

**How it showed.** When rail returned, all gateways that held both operators' keys failed `/readyz` at once, as "catching up with hotel+rail". A load balancer would have stopped the hotel's base chain, which they could serve.

**Cause.** Lag in any partition made a gateway unready, as if another gateway would do better. That holds only if the lag is its own. [An earlier fix](merge-makes-all-gateways-unready.md) guessed that from the keys which
it holds, and covered neither such gateways, nor the returning ledger's base chain, nor an overload.

**Fix.** A lag is a gateway's own if it has lasted since the gateway started or was away, which means that no validator of any partition answered it for 3 s. Any other lag leaves it ready as long as it serves some partition.
The status now shows each partition in which it has fallen behind. A gateway that gets no further is `stalled`, as before.

**What was not chosen.** Being ready while any partition is served would bring back [the gateway that says ready for a minute after a lost link](lagging-gateway-says-ready.md).

**Cost.** A gateway that alone is too slow for one busy partition stays in the load balancer, since it can't see how the others fare. `ChimeraNodeBehind` reports it.

**Tests.** `a_gateway_that_was_never_away_stays_in_service_until_it_lags_in_every_partition` in `gateway/src/router/mod.rs`, and the one in `gateway/src/shared/health.rs`.
