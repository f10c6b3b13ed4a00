# A bill with five forged rooms added up

**Found by** a model testing 0.4.0.

**How it showed.** `reconcile` passed a hotel's bill with an added booking, if that change had an `amended` or a `released` that named the railway.

**Cause.** An account's feed has such changes and the hotel's statement doesn't count them, so the reckoning passed over them, whatever they showed of the hotel's rooms.

**Fix.** Such a change may only repeat the state and units of the booking's last counted change.

**Cost.** The reckoning keeps a hash for each standing booking. If a booking was made before the earlier statement, nothing tells a true change of its partner's leg from a forged one, so both are refused. Whoever checks their own feed leaves those out, as `statement --check` and the simulator do.

**Test.** `a_bill_cannot_hide_units_in_a_change_to_another_ledgers_leg` in `inventory/tests/inventory/statements.rs`.
