# A booking that was pending during a recovery got a unit of another pool

**Found by** a tester (a model), with `pending-booking-takes-other-pool-after-recovery`.

**How it showed.** A gateway with a pending booking of `Single` was paused during a recovery that lost that pool. The booking later committed, and held a unit of `Penthouse`.

**Cause.** Batches give pools by number, and the recovered chain gave the lost number to the next pool. A shared partition begins a new era at its merge, which ends older batches. A base chain never did.

**Fix.** Under rules 3 a base chain begins an era in a recovery that may have lost blocks.

**Cost.** Gateways sign their waiting writes again after such a recovery.

**Test.** `a_batch_from_before_a_recovery_takes_nothing_of_the_pool_that_has_its_number_since` in `inventory/tests/inventory/rewinding.rs`.
