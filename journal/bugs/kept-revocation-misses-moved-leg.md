# A revocation that only the base chain had kept missed moved and restored legs

**Found by** a tester (a model), after [another fix](recovery-loses-acknowledged-revocation.md).

**How it showed.** Lost blocks moved a leg within its pool, and the pool was then revoked. The base chain had kept the order, and the recovery delivered it again. The booking stood.

**Cause.** A redelivered order has no time. It runs while moved legs wait and before lost bookings return, since those may be later than it. So it also missed every lost booking that was earlier.

**Fix.** The plan dates each such order by the base chain's record of the `revoke`. It ends the legs that had got covered units by then and never gave them up. Execution is unchanged.

**Not chosen.** Letting a leg keep its place whenever the order covers both its old and its new units would revoke one that left the pool and came back later.

**What stays.** A leg that got its units while the order was on its way, usually for milliseconds, comes back standing unless a gateway's disk shows its end. The two times come from two chains' clocks.

**Cost.** A plan reads the operator's records on the base chain.

**Test.** `such_a_revocation_ends_what_lost_blocks_had_booked_or_moved_in_its_pool_before_it` in `inventory/tests/inventory/lost_changes.rs`.
