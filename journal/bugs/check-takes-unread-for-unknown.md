# `check` disagreed with `book` in a partition that the account hadn't used

**Found by** a model testing 0.4.0, in three scripts.

**How it showed.** `check` said `unknown_pool` of a room that `book` then sold: after an outage, and for good if the pool had once been shared. It also offered a room for a
bundle that another member would refuse, at its `max_units` or because it had left.

**Cause.** The bundle's own partition was read only if the operator had stocked it and the account's first request for an introduction was under 3 s old. Unread, it counted as
lacking the pool. An introduction that met a dark ledger was dropped. Of the other members, only a suspension counted.

**Fix.** If the base chain names the partition as a holder of a pool that isn't shared, the check reads it, or else says `busy`. Introductions wait for a dark ledger.
A member that is at its limit bars every option. An account's gateway isn't told whom a ledger allows, so it asks that ledger's validators. They answer only about ledgers that
the account has declared, so trying numbers still leaves a signed request in a block.

**Not chosen.** An empty pull would tell the same, but would open the partition.

**Test.** `check_counts_what_another_member_bars_and_units_that_are_no_longer_shared`. Only the script covers the outage.

**Cost.** One more message in the roll call. A `latest` check of a partition that the account has never used takes another round trip, and up to 250 ms more if many come at once.
A `local` one asks nobody, and so still doesn't know of a leaving there.
