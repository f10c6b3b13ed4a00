# A recovery revoked bundles whose changes it had kept

A merge may void unsettled joint blocks, so a plan weighed each booking as it was before those. If one of them had released a leg or confirmed a hold, and that certificate wasn't given,
a later sale of the freed unit ended the whole bundle, although every ledger had kept the block. A backup made just after such a release showed it on real processes.

The plan now also notes each booking's state at the last kept block, and uses it to explain a conflict. It lists the release or the confirmation, which does nothing if the block is kept, and is
disputed if it is voided. Listing every such change would revoke bundles that nothing contests. My first version took the confirmation for proof, and a voided block then put a paid room on sale. So those units stay doubtful.

A base chain also sent the news of its overruled units to itself, over no channel. They stayed counted as stocked, and couldn't be restocked.

A held replacement that shared a unit with its original was dropped if a leg's release was proven and its confirmation wasn't. The plan let the two stand side by side, and the block that restores them knew that they can't.
An open replacement can release no leg, so the release seems to prove the confirmation. But an abandoned one can have a cancel that names every leg, or that finds it cancelled already, and taking those for a confirmation
would end an original that stands. So only a cancel that took effect and left other legs counts, on any ledger. Without the operation nothing shows that the hold replaced anything, and it comes back as a plain one.
A cancel that only found legs gone leaves both readings, so the replacement ends and its units stay off sale.

The random histories now also demand that no proven booking is forgotten. Running 4,000 of them found that a base chain could count a unit as stocked again after a shared partition had withdrawn it, if that partition finished first.
