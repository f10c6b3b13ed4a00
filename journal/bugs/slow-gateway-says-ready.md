# A gateway that alone was too slow said that it was ready

**Found** by a model, as the cost of [an earlier fix](one-partitions-lag-makes-gateways-unready.md), which had weakened the promise of 503 while catching up.

**How it showed.** In a unit test, a gateway that had never been away stayed ready however far it fell behind in one partition. A slow processor, a narrow link or a cut too short to notice would all do that.

**Cause.** A lag was taken to be shared by all gateways unless there was a sign that it wasn't.

**Fix.** A lag is the gateway's own unless there is a sign that it is shared, which is an outage of one of the partition's ledgers just before it.

**Cost.** A partition that is too busy for every gateway makes them all unready again. That is a stall, and the other was a wrong answer.

**What is left.** A gateway can't tell that overload from its own slowness. That it is the last to catch up after a return, it [now learns from the others](straggler-says-ready.md).

**Tests.** `a_gateway_that_alone_is_too_slow_for_one_partition_is_unready` in `gateway/src/router/mod.rs`, where `a_partition_that_is_too_busy_for_every_gateway_leaves_one_in_service` is expected to fail, and `a_lag_is_put_down_to_an_outage_only_if_it_begins_soon_after_one` in `gateway/src/service/backlog.rs`.
