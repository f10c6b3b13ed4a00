# A bill with five forged rooms added up

**Found by** a model testing 0.4.0.

**How it showed.** `reconcile` passed a hotel's bill with an added booking, if that change had an `amended` or a `released` that named the railway.

**Cause.** An account's feed has such changes and the hotel's statement doesn't count them, so the reckoning passed over them, whatever they showed of the hotel's rooms.

**An attempt that was undone.** Such a change could only repeat the state and units of the booking's last counted change. But if a booking was made before the earlier statement, nothing tells a true change of its partner's leg from a forged one. A model that tested the fix showed that an account's own true feed then failed after any such change, which is ordinary use.

**The bug is open**, and `known-issues/scripts/reconcile-passes-added-change` shows it. A fix must know whether it is given a ledger's feed or an account's, or must return the changes that it has proven.
