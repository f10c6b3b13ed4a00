# A gateway planned a change with less room than `max_units` left

**Found by** the model of [the fix that caused it](limit-credits-retired-units-twice.md). A test of a gateway's mirror has confirmed it.

**How it showed.** An account at its limit of four rooms changed them all, just after one of their pools was retired. The gateway planned to pull an option of two rooms, though the block would have allowed the first choice of four.
If only the larger option had units, it would have let the change be refused. That lasts until the recount, which rests for a second for every 8,192 records.

**Cause.** A gateway wasn't told how far the recount had come, so it guessed which replaced units still counted.

**Fix.** Under rules 3 every joint block's extract tells it, and it works that out with the block's own function. One that was just restored assumes until the next block that all count, which can cost a pull but causes no refusal.

**Cost.** One byte in each such extract, and 25 once a pool has been retired. Blocks that earlier unreleased builds made under rules 3 no longer replay.

**Test.** `a_gateway_plans_a_change_with_the_units_of_retired_pools_that_still_count` in `inventory/tests/inventory/privacy.rs`.
