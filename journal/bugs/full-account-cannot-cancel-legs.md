# A full account couldn't cancel some of a booking's legs

**Found by** a tester (a model), with `full-account-cannot-cancel-legs`.

**How it showed.** A cancel with `legs` stayed `pending` as `account_full`, and its units stayed booked.

**Cause.** Only the cancel of a whole booking was exempt from the limit on room.

**Fix.** Under rules 3 so is one that releases a leg. One that would be refused, or release nothing, still waits, since those could be repeated without end.

**Cost.** Up to eight keys beyond the limit for each booking, where it was one.

**Test.** `a_suspended_account_stores_little_and_can_still_cancel` in `inventory/tests/inventory/costs.rs`.
