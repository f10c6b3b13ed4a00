# A feed skipped changes after a recovery

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** A reader had passed 200 bookings that a recovery dropped. It was then told nothing of the next 200 changes, and got no error.

**Cause.** A cursor is an ordinal among the records, and the recovered chain uses the lost ordinals again.

**Fix.** Under rules 3 a recovery that may have lost blocks records where the records ended, and gateways are told. A cursor counts the recoveries that it has come past, in a fifth
number that is left out while there are none. One from before a recovery and beyond its end gets `cursor_pruned`, which readers already answer by starting again. Moving it back in silence
would hide that bookings are gone.

A time or an epoch in every cursor would need no state, but 0.2.0's gateways would refuse such cursors during an upgrade.

**Cost.** Eight bytes of state for each such recovery. The recovered ledger's own operator starts again even from a sound cursor, since the end of its records isn't public.

**Tests.** `inventory/tests/inventory/rewinding.rs`, and `a_gateway_refuses_a_cursor_from_dropped_blocks` in `chimera/tests/service/recovery/mishaps.rs`.
