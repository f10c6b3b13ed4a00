# A block that was never decided made free rooms sold out

**Found by** a model testing 0.4.0.

**How it showed.** A leader that was cut off proposed to close, retire or unshare a pool, or a leader's clock was past the pool's `sell_until_ms`. The block was dropped, and bundles were certified as `sold_out` beside free rooms.

**Cause.** A gateway doubted the units of undecided blocks, but believed their closures, retirements, sharing and time, and so advised that no pull could help.

**Fix.** A unit stays possible until the decided state has it off sale too, and rules are judged at the decided time. Validators' surveys share that code. A refusal now waits for the block's decision, and a pull can be in vain just as a sale ends.

**Tests.** `units_that_only_an_undecided_block_takes_off_sale_are_possible` and `the_time_of_an_undecided_block_ends_no_sale` in `inventory/tests/inventory/pulling.rs`.
