# Refusals for a cap used up a unit's three pulls

**Found by** a tester (a model), with `cap-refusals-use-up-pulls`.

**How it showed.** An account at its cap was rightly refused three times, from alternate partitions. It cancelled, and its booking of the same free room was `pending` for 69 s.

**Cause.** A block judged a cap only once the booking had its units, so the gateway pulled them first. Each such pull counted as one in vain. A `max_units`, and a `replaces` of a booking that had ended, did the same.

**Fix.** Under rules 3 a block refuses a booking that may pull if every choice would pass a cap. Before a gateway pulls for a capped pool it counts the account's units (`pulls/forecast.rs`). It sends a booking that no units
would help as it is, and pulls for an option within its caps where there is one. The gateway's judgement refuses nothing: a block that disagrees puts the booking off, and it pulls as before.

**What was not chosen.** Forgiving the pull after a refusal would let an account at its cap keep a unit in motion for ever.

**What is left.** A replacement that grows past `max_units` still pulls before it is refused.

**Cost.** A booking of a capped pool that must pull takes one more round first. That round also fetches its quota.

**Tests.** `a_booking_that_no_units_would_help_pulls_none` in `gateway/tests/api/pulls.rs`, and `a_booking_that_must_pass_a_cap_is_refused_before_it_has_its_units` in `inventory/tests/inventory/capping.rs`.
