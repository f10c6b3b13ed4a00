# A booking beyond its cap recalled placed units

**Found** by a model. 0.4.0 had it too.

**How it showed.** An account at its `max_per_account` or `max_units` asked for rooms in an opened partition that it had never used. Each booking was refused, but first sent its room to the base chain for good.

**Cause.** The gateway judged caps only for a plan of pulls, and recalls are planned where no such plan exists.

**Fix.** If a recall may serve a booking, its caps go through the same judgment first. A round asks the surveys once what is recallable, so an answer that comes in between can't start a recall that wasn't judged.

**Cost.** A booking of a capped pool counts the account's units before its recall, where it used to do so after.

**Tests.** `a_booking_beyond_a_cap_recalls_nothing` and the next one in `chimera/tests/openings/recalls.rs`.

## A later option

A model then found that `any_of` still recalled for its second option if the first had sought quota, since that round ended all judging of caps. Its counts now become the forecast, so only the next option's pools remain to be counted. That costs such a booking one more round before a pull or recall. `nor_does_a_later_option_beyond_its_cap_after_the_first_has_sought_quota` shows it. Its first form passed without the fix, until it set the caps before stocking and placed the partner's seats too.
