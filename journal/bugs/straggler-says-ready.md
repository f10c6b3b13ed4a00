# A gateway that was the last to catch up after an outage said that it was ready

**Found** by a model, as what [an earlier fix](slow-gateway-says-ready.md) had left of the promise of 503 while catching up.

**How it showed.** A gateway on a narrow link fell behind just after rail's return. It answered `behind` in hotel+rail, and `/readyz` said `ready` all the while, though another gateway was up to date.

**Cause.** A lag after an outage was excused because all gateways may share it, and none could see how the others fared. The same went for a standstill in a merge.

**Fix.** A gateway that is behind or stalled asks each partition's leader, every second. That passes the question to the gateways that have shown it the same keys. One answers if it serves the same partitions and needs no excuse itself, and
for the next 4 s no excuse holds for the one that asked. The answer is made after the question, so gateways that are behind together can't send each other out of service on old news. Nothing is sent while all is well.

**What failed.** At first any gateway's answer counted. In `return-makes-default-gateways-unready`, the one that had been cut off with rail already had the solo chain, and sent all others out of service, which would empty a region's own load balancer.
Gateways hear each other's questions, so those of one region that are behind together now heed no answer from elsewhere.

**Cost.** There are two new messages, which 0.2.0 ignores, and nothing stored changes. A region's only gateway is unready while it is behind and another region's is not. A faulty leader can
make up an answer, but only a gateway that is really behind or stalled heeds it.

**What can't be fixed.** While every gateway with those keys is behind, or there is only one, they stay ready. `/readyz` is one answer for all partitions, so a 503 from all of them stops the partitions that they can serve, for a partner's outage.
Of the two promises, the one that a partner can't stop a ledger's own business is kept.

**Tests.** `so_is_one_that_is_still_behind_after_a_return_when_the_others_have_caught_up` and the next in `gateway/src/router/mod.rs`, with `a_regions_gateways_that_are_behind_together_do_not_give_way_to_another_region`. The one after that is expected to fail. `gateway/tests/api/fellows.rs` has the way through the validators.
