# A second suspension began with its room full

**Found by** a model that read the code. A test of the state machine has confirmed it.

**How it showed.** An account filled the room of a suspension, was resumed, and was suspended again. Its bookings got `account_full` at once, in place of a refusal.

**Cause.** Only a write of the account between the two suspensions reset the count.

**Fix.** Under rules 3 each joint block resets it for the accounts that no ledger suspends. Two suspensions that reach a partition with no joint block between them are one suspension there.

**Cost.** A joint block looks at each account's count, and at their names while any has one.

**Test.** `a_second_suspension_has_room_of_its_own` in `inventory/tests/inventory/costs.rs`.
