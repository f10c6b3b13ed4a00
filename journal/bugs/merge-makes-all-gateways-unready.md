# A partner's return took gateways out of service together

**Found** on real processes by a model, from a tester's lead.

**How it showed.** Rail was cut off for four minutes, and made 5,000 large solo blocks. When it returned, up to all five other gateways failed `/readyz`, as `stuck_disk` or `stalled`, for 4 to 20 s on a busy machine.
A load balancer would have stopped the hotel's base chain with them.

**Cause.** Every gateway executes that chain at the same time, which keeps the partition's thread busy. Its last report of a waiting write went on ageing, as if the disk were stuck. And a stall or lag in any one partition made the process unready.

**Fix.** A long turn of the thread adds at most a second to a write's age; the disk's own probe covers the rest. Stopping the count at the last look wasn't enough, since the next look comes before the write is collected. From when a partition goes solo until a gateway has executed the merge, a stall or lag there counts
only if it is on the chain of a ledger that the gateway operates, and on no other. `stalled` is still reported.

**Cost.** A gateway that alone lags there stays ready in that time. Lag in a joint term still counts, also if an overload leaves all gateways behind, since a gateway can't see how the others fare.

**Tests.** `a_thread_that_is_busy_with_a_partners_outage_is_reported_and_leaves_the_gateway_ready` in `gateway/src/router/mod.rs`, and those in `gateway/src/service/backlog.rs` and `report.rs`.
