# A `pending` came before `wait_ms`, with no reason

**Found by** the record's judge of early `pending` answers, once it failed a run for them. Two models ran it.

**How it showed.** The API says that a `pending` comes only after `wait_ms`, or has a `reason`. Three came bare and early: to a repeat that was turned away while a ledger had no quorum, to bookings in flight when their account was removed, and to those of a gateway that was stopping. A client that repeats at once then spins.

**Cause.** Each stands in for something else, and nothing said so.

**Fix.** `Answer::early` gives them the reason `busy`, which costs nothing. To make a turned-away repeat wait would hold memory for requests that the node has just found no room for. The first attempt mended only that case, and the next run of the record showed the others.

**Tests.** `nor_does_it_tell_one_whose_write_an_outage_has_ended` and `a_booking_that_its_accounts_removal_overtakes_says_why_it_is_pending_early` in `crates/gateway/tests/api`, and `sigterm_answers_pending_where_no_outcome_comes` in `crates/chimera/tests/service`.
