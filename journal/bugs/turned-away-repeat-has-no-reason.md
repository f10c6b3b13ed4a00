# A repeat that was turned away got a bare `pending` at once

**Found by** the record's judge of early `pending` answers, once it failed a run for them.

**How it showed.** While a ledger had no quorum, the repeat of a `pending` write was answered `pending` in a millisecond, with no `reason`. The API says that such an answer comes only after `wait_ms`.

**Cause.** That answer stands in for `overloaded`, and nothing said so.

**Fix.** It has the reason `busy`, which costs nothing. To make it wait would hold memory for requests that the node has just found no room for.

**Test.** `nor_does_it_tell_one_whose_write_an_outage_has_ended` in `crates/gateway/tests/api/floods.rs`.
