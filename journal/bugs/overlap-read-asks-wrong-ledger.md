# A `latest` read with overlap took a partner's word for a ledger's own business

**Found** by a model that tested the newest code on real processes and had written none of it.

**How it showed.** With hotel and rail cut apart, the hotel withdrew rooms and suspended an account. On rail's side the hotel's `latest` feed had no such move, and the account read as not suspended.

**Cause.** With `overlap` any ledger's quorum confirmed such a read. That serves for bookings, which need every ledger, but moves and suspensions need only their own. A gateway also answered from the last joint block, since only those tell it of accounts.

**Fix.** An operator's feed and a read of an account ask the quorum of the ledger that they name. A gateway gives no `latest` account while the ledger has had transfers from its base chain in blocks that aren't committed.

**What is left.** A `local` read at a gateway still has the older cap and suspension. Mending that needs a part for every account in every solo block's extract.

**Cost.** A dark ledger's feed can be read only `local`.

**Test.** `a_latest_read_with_overlap_lacks_nothing_of_a_ledgers_own_business` in `crates/gateway/tests/api/outages.rs`.
