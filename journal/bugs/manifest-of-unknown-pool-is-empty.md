# Reads showed a mistyped pool as empty, and nothing beside a dark ledger

**How it showed.** `chimera bookings` said "0 bookings" of a pool that doesn't exist. While any partner was dark it failed, even for pools that were never sold with that partner.

**Cause.** A partition can't tell an unknown pool from one that is elsewhere. And the list went through every partition, with the quorums of all its ledgers.

**Fix.** `bookings`, `pool` and `search` ask the base chain about names that show no units. `bookings` first counts units, which needs only the pools' ledger, and lists only where some are booked. Reads of all partitions show those that answer.

**Tests.** `a_read_of_a_pool_that_does_not_exist_exits_with_3` and `a_dark_ledger_hides_only_what_needs_it`.
