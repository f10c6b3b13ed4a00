# A booking was refused for `max_units` although another option was within it

**Found by** a tester (a model), with `limit-refuses-free-first-option`.

**How it showed.** An account could hold one more room, and asked for a family room or else two doubles. The family rooms needed a pull and the doubles didn't, so it was refused as `account_limit`.

**Cause.** The limit was checked only after the options were chosen, and only a held replacement got a second attempt.

**Fix.** Under rules 3 every booking with several options passes over those beyond the limit, as it does for `max_per_account`, and its gateway plans likewise. Merely putting it off wouldn't do:
if the large option comes first, the block takes that again after every pull. `chimera check` accepts a smaller option where the account's limit left no room for the larger.

**Cost.** A second attempt for such a booking, and one more round if it must pull. A tester (a model) noted that in its default scope `chimera check` no longer flags such a booking under any limit, however large.
It lists it as not judged, since other clients may have used up the limit in pools that the history doesn't show, and flagging it would accuse right answers. `--scope all` judges it, and so does every scope [where the block shows that there was room](../stricter-judges.md#a-third-pass).

**Tests.** `an_option_past_the_accounts_limit_is_passed_over_wherever_the_units_lie` in `gateway/tests/api/capped_pulls.rs`, and `a_booking_passes_over_a_larger_option_only_if_its_limit_demands_that` in `check/tests/violations/policies.rs`.
