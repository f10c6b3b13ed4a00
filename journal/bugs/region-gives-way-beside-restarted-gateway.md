# A region's last ready gateway gave way beside one that had just started

**Found by** a tester (a model), with `region-gives-way-beside-restarted-gateway`, in the fix of [an earlier bug](straggler-says-ready.md).

**How it showed.** Two gateways of one region fetched a returning ledger's solo chain. One had just started and wasn't ready yet. The other gave way to another region's, so its own had no ready gateway for 1.5 to 5.3 s.

**Cause.** A gateway learns that a neighbor is behind only from that neighbor's question. One that had never caught up with a partition didn't count as behind there, so it asked nothing.

**Fix.** A gateway also asks while any partition keeps it from being ready.

**Cost.** Until it has caught up, a gateway sends one small message a second in each partition. No message or stored format changes.

**What remains.** If another region's answer arrives before the neighbor's first question, a gateway is unready in between. The tester saw that once, for under 0.7 s.

**Test.** `a_gateway_that_has_yet_to_catch_up_after_its_start_tells_its_fellows` in `crates/gateway/src/router/mod.rs`.
