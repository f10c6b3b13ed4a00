# A large import after the backup left a ledger no way back

**Found by** a model that read the manual, which gave it as a limit. It was shown on the state machine.

**How it showed.** Where a partition differed from the others in about 40,000 pools, its repair didn't fit a block and the plan was refused. One season's import into a shared partition is enough.

**Cause.** Repairs list units by pool, and a recovery is one block in each partition.

**Fix.** Under rules 3 such a plan has no lists of units. Every side withdraws its free units and closes the taken ones. The base chain forgets all that it doesn't hold, and the other sides
send it each of their pools with the units that they keep. Channels carry any amount. Spreading the lists over several blocks would have needed a new signing rule.

**Cost.** Partitions that lost nothing go off sale too. The base chain's feed shows units that are booked elsewhere as withdrawn, so that no import restocks them unasked.
Until the transfers have arrived it would take a `stock` of such a unit, so the plan tells the operator to wait for them.

**Test.** `units_that_differ_in_more_pools_than_a_block_can_list_all_go_off_sale_and_are_counted_anew` in `inventory/tests/inventory/reconciling.rs`.
