# A new partition counted as closed, and its free units as sold

**Found by** a tester (a model), with `new-partition-counts-as-closed`, in the fix of [an earlier bug](admitted-in-a-cut-is-refused.md).

**How it showed.** The ferry was down as ferry+hotel was installed, and the hotel stocked 100 shared rooms there. An account that both had admitted got a final `sold_out`.

**Cause.** A ledger that had yet to join a partition counted as having denied every account, so the hotel's quorum confirmed the closure by itself.

**Fix.** Only a ledger that has joined can deny. That its validators answer there isn't enough, since they do so before its base chain has sent anything.

**Cost.** From when a ledger joins a new partition until its partners have, a booking that needs a shared pool's units from there is `pending`. If a partner never joins, that lasts.
Bookings that can be served, and other pools, are unaffected, and nothing stored changes. At first pools with no units there were held up too, which was [fixed later](dark-partner-bars-sold-out.md).

**Large ledgers.** One with over 8,192 rules and closures, or over 65,536 pools, joins in several blocks. Its operators' keys came first and its accounts last, so in between it still counted as denying.
Those keys now follow the accounts, and so mark their end. The operator waits for those blocks before it can write there. A change of operators' keys in just those blocks still set the mark early, which was [fixed later](rotation-while-joining-gives-sold-out.md).

**Tests.** `a_ledger_that_has_yet_to_join_a_partition_denies_no_account` in `crates/inventory/tests/inventory/opening.rs`. Beside it is `a_ledger_that_has_yet_to_send_its_accounts_denies_none`.
