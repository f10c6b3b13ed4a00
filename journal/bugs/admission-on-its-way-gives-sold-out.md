# A booking was refused as sold out while its account's admission was on its way

**Found by** a tester (a model), with `admission-on-its-way-gives-sold-out`, beside the fix of [an earlier bug](new-partition-counts-as-closed.md).

**How it showed.** Rail stopped while the hotel stocked hotel+rail. The hotel then admitted an account that rail had admitted before, and that was repeating a booking of a shared room.
The booking got a final `sold_out`, with 100 rooms free in hotel+rail.

**Cause.** The hotel's base chain had the admission, so the account could book there. But the admission waited for a block in hotel+rail, and validators took the hotel's side of that partition for the hotel's denial.

**Fix.** A validator passes the admissions of the booking's own partition along with the question. A ledger doesn't deny a key that it admits there.
That goes by key, so ledgers that have admitted different keys still close their partition. The admissions that threads publish to each other weren't used, since they may be older than the state that let the gateway ask.

**Cost.** Such a booking is `pending` until the partition has revealed the account, which needs the partner. Nothing that is stored or sent changes, and no block's outcome.
Before rules 3 a gateway asks nobody, so the fix waits for those.

**Test.** `a_ledger_whose_admission_is_on_its_way_does_not_close_a_partition` in `crates/inventory/tests/inventory/disclosing.rs`.
