# A latest list with overlap lacked certified bookings

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`latest-list-omits-certified`).

**How it showed.** A manifest that was read on the side of a cut lacked bookings with full certificates.

**Cause.** Such a read asks one ledger's quorum. That shows every committed block as decided, but not as committed, and lists, feeds and accounts ignored the blocks in between.

**Fix.** A list has those blocks' bookings as pending. A feed or an account can't say that, so it waits for the verdict and then fails. A feed's page that has changes goes out with `more`. Blocks that some ledger has left behind can't be committed, and hold nothing up.

**Cost.** A `latest` feed with `overlap` can now fail during an outage, if the ledgers aren't connected. The last page of such a list may exceed `limit`.

**Test.** `one_ledgers_word_leaves_out_no_booking_that_may_be_committed` in `crates/inventory/tests/inventory/counting.rs`.
