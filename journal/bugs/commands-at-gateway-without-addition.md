# Commands left out a partition that their gateway had not installed

**Suspected** on 2027-01-08 by a model that tested the commands, and confirmed by the test below.

**How it showed.** `stock import` judged withdrawals without the added partition's feed. `cancel`, `pool` and `account show` went through the same short list of partitions, and exited with 0.

**Cause.** A command learns of additions from a gateway. A gateway that lacks one sees that the ledger has opened a channel to it, but used that only for its own lists and searches.

**Fix.** The status gives each ledger's `last_partition`. After its reads, a command that speaks for all partitions fails if it doesn't know that one.
No chain opens a new ledger's base chain, so a `cancel` that finds nothing also exits with 4 if the ledgers have approved an addition that the gateway lacks.

**Cost.** One more request for the status. A gateway of 0.2.0 doesn't give the number.

**Tests.** `a_cancel_allows_for_a_ledger_that_may_have_joined_unknown_to_the_gateway` and `a_gateway_that_lacks_an_added_partition_gives_no_answer_for_all_partitions` in `crates/chimera/tests/service/joining.rs`.
