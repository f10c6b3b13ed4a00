# A recovery revoked bundles whose changes it had kept

A merge may void unsettled joint blocks, so a plan weighed each booking as it was before those. If one of them had released a leg or confirmed a hold, and that certificate wasn't given,
a later sale of the freed unit ended the whole bundle, although every ledger had kept the block. A backup made just after such a release showed it on real processes.

The plan now also notes each booking's state at the last kept block, and uses it to explain a conflict. It lists the release or the confirmation, which does nothing if the block is kept, and is
disputed if it is voided. Listing every such change would revoke bundles that nothing contests. My first version took the confirmation for proof, and a voided block then put a paid room on sale. So those units stay doubtful.

A base chain also sent the news of its overruled units to itself, over no channel. They stayed counted as stocked, and couldn't be restocked.

One case is open. A held replacement that shares a unit with its original is dropped if a leg's release is proven and its confirmation isn't; the last test of `uneven_losses.rs` sets that up.
An open replacement can release no leg, so the release seems to prove the confirmation. But `shown_by` also reads a release into a cancel that names every leg, or that finds the booking cancelled already,
and an abandoned replacement can have both. Taking those for a confirmation would end an original that stands. A fix must count only a release that left other legs.
