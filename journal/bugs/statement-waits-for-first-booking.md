# An operator's statement waited for the first booking

**Found by** a tester, which is a model, with `statement-waits-for-first-booking`.

**How it showed.** In a partition that only the hotel had opened, its `statement` was `partition_unavailable` at every repeat, with every ledger up.

**Cause.** A side that has opened alone is solo, and the gateway took that for an outage.

**Fix.** The gateway asks the ledger's quorum. If that has decided no joint block there, and a member isn't known to have opened, nobody can have booked. The operator's joint business is then `invalid`, as in a partition that it hasn't opened itself.

**Test.** `an_operators_statement_is_turned_down_for_good_until_the_partner_has_opened`.

**Cost.** One read for each such answer. The simulator has no gateway's intake, so it still sends no such statement until all sides are open.
