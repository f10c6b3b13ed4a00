# A partition got no quota after a merge, if all caps had been lifted

**Found by** a model that read the fix of [an earlier bug](recalls-use-up-solo-quota.md). A test of the state machine has confirmed it.

**How it showed.** In a very long outage the operator lifted the only cap, and set one again after the merge. For up to a tenth of the outage's length, the base chain sent that partition no recall and no grant, so bookings that needed one stayed `pending`.

**Cause.** The partition took back its wish for quiet as news of some capped pool. With none it sent nothing, and news of a cap that had been lifted or begun anew meanwhile was dropped.

**Fix.** It sends a greeting, which names no pool.

**Cost.** None.

**Test.** `a_merge_ends_the_quiet_even_if_no_pool_has_a_cap_by_then` in `inventory/tests/inventory/room.rs`.
