# A rule that kept a gateway from pulling came out as `sold_out`

**Found by** a tester (a model), with `sold-out-hides-other-legs-rule` and `sold-out-as-rule-is-lifted`.

**How it showed.** A bundle whose seat broke a rule was refused as `sold_out` for its room, with 100 rooms free in another partition. And while `min_pools` was being lifted, bookings that broke no rule were refused as `sold_out`.

**Cause.** A gateway plans as if a barred option had no units, and takes the booking's mark off when no plan is left. A block read that as "no units anywhere". An option that was passed over for a cap could do the same.

**Fix.** Under rules 3 the advice has its *grounds*: a digest of the pools' rules, and whether only a cap stood in the way. A block with other rules puts the booking off. Otherwise it refuses for a leg that has only barred options,
then for the cap, and only then as sold out.

**What was not chosen.** Keeping the mark on unless the booking lacks units with all rules ignored would never refuse a leg with one barred option and one that is sold out.

**Cost.** 33 bytes and two hashes for such a refusal.

**Tests.** `a_gateways_word_that_no_pull_can_help_holds_only_under_the_rules_that_it_saw` in `inventory/tests/inventory/pulling.rs`, and `what_a_later_leg_lacks_or_breaks_is_not_reported_as_an_earlier_leg_being_sold_out` in `gateway/tests/api/pulls.rs`.
