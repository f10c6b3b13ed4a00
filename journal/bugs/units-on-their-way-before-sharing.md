# Units that had left before their pool was shared counted nowhere

**Found** by a model that read the code, following a lead about units in transit. It was not seen on real processes.

**How it showed.** A move was still on its way when its pool was marked `shared`. A gateway then saw the units in no partition, and had no doubt to keep it from a `sold_out`.

**Cause.** A gateway noted departures only of pools that were shared at the time.

**Fix.** It notes all of them. Doubting every pool during any move would have held up true refusals for as long as a rebalancer ran.

**Cost.** A gateway keeps a note for each moved pool until the move is acknowledged.

**Test.** `a_gateway_knows_that_units_are_on_their_way_though_their_pool_was_shared_only_later` in `crates/inventory/tests/inventory/privacy.rs`.
