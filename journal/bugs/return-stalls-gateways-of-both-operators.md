# A partner's return had two more ways to make gateways unready

**Found** by a model that read the code for other causes of [the same symptom](one-partitions-lag-makes-gateways-unready.md).

**How it showed.** Only in unit tests. A gateway with both operators' keys was unready whenever a long merge kept its thread busy for 5 s. So was each gateway that had started during the outage, until it had caught up with the returning ledger.
Other gateways stayed ready for the whole outage even if the partition's thread hung.

**Cause.** To the first kind no ledger was a partner. The second was excused only while the ledger was dark. The excuse for a standstill had no end.

**Fix.** For a gateway that operates several ledgers, each counts as a partner. A gateway that has been in service without a dark ledger stays so while it catches up with that. A standstill of a minute is never excused.

**Cost.** A gateway with both keys whose solo partition hangs leaves the load balancer after 60 s, where it did after 5 or 10.

**Tests.** `a_merge_may_hold_up_a_gateway_that_operates_both_ledgers` in `gateway/src/service/backlog.rs`, and `but_not_for_ever` and the next in `gateway/src/router/mod.rs`.
