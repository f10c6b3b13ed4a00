# A cancel in a pool that owed units cost up to 78 blocks

**Found by** a tester (a model), who counted 32 to 78 blocks in the second after one cancel, and at most two without a debt.

**Cause.** A freed unit can go home only once a later block has recorded a verdict on its release. The partition asked for that block at once, again and again, but a leader records a verdict only every 800 ms. The inventory's tests record one in every block, so they saw a single one.

**Fix.** It asks after 250 ms. That makes at most four blocks, and the debt is paid up to a quarter of a second later. Having the leader record a verdict at once would let an account's cancels cost every voter a proof each.

**Test.** `an_owed_room_that_awaits_a_verdict_asks_for_no_block_at_once` in `inventory/tests/inventory/capacity.rs`.
