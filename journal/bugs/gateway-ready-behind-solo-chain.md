# An operator's gateway was ready while it lagged on its solo chain

**Found** on real processes by a model, from a tester's lead.

**How it showed.** With rail dark, a hotel gateway missed 4,000 solo blocks. It said `ready` for most of the 25 s in which it caught up and could serve nothing of that partition.

**Cause.** Readiness used the flag that stops local reads. That is never set in a solo term, since the missing blocks may be a dark ledger's. And lag counted only in a partition that had caught up with all of its ledgers, which one that starts in an outage never has.

**Fix.** A gateway is also behind from when it fetches its own ledger's solo chain until it has executed that. An account's gateway is unchanged: to it, such a lag looks like a [partner's return](merge-makes-all-gateways-unready.md), and the partition takes no bundles anyway.

**Cost.** None.

**Test.** `a_gateway_is_behind_on_its_own_solo_chain_and_not_on_a_returning_partners` in `gateway/src/service/backlog.rs`, and `so_is_one_that_has_caught_up_only_with_the_ledger_that_is_not_dark` in `gateway/src/router/mod.rs`.
