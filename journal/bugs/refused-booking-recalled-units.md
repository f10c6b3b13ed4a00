# A booking beyond its cap recalled placed units

**Found** by a model. 0.4.0 had it too.

**How it showed.** An account at its `max_per_account` or `max_units` asked for rooms in an opened partition that it had never used. Each booking was refused, but first sent its room to the base chain for good.

**Cause.** The gateway judged caps only for a plan of pulls, and recalls are planned where no such plan exists.

**Fix.** If a recall may serve a booking, its caps go through the same judgment first. A round asks the surveys once what is recallable, so an answer that comes in between can't start a recall that wasn't judged.

**Cost.** A booking of a capped pool counts the account's units before its recall, where it used to do so after.

**Tests.** `a_booking_beyond_a_cap_recalls_nothing` and the next one in `chimera/tests/openings/recalls.rs`.
