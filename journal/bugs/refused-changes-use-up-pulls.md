# Changes that had to be refused used up a unit's pulls

**Found by** a tester (a model), with `refused-changes-use-up-pulls`.

**How it showed.** Three changes to a pool's last room were refused as `cancel_until_ms` or `replacement_open`. A plain booking of that free room then stayed `pending` for up to two minutes.

**Cause.** Each had pulled the room first, and an account may do that in vain only three times. A gateway's forecast knew only some of the refusals that come before a block looks at any unit.

**Fix.** Blocks and gateways ask the old booking the same two questions (`records/live.rs`). The forecast also covers a suspension by any of the partition's ledgers, of which a source knows only its own.

**What is left.** The forecast goes by the time of the last block, so the first change after a deadline in a quiet partition still pulls once.

**Cost.** None.

**Test.** `a_change_of_a_booking_that_cannot_be_replaced_pulls_nothing` in `gateway/tests/api/capped_pulls.rs`.
