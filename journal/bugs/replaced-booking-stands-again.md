# A replaced booking stood again beside its replacement

**Seen.** A model testing recoveries found it. A booking in the backup was replaced with other units, and the plan had the replacement's certificate and operation. Both bookings then stood.

**Cause.** The planner looked up only those kept bookings that had a proven change or a contested unit. Being named by an operation's `replaces` was neither.

**Fix.** It now also looks up each booking that a lost one replaces.

**Test.** `a_replacements_operation_ends_a_kept_booking_of_other_units`, which failed before.

**Cost.** One lookup for each replacement.
