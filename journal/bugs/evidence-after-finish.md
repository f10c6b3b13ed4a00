# Evidence that came after `finish`, or reached only one plan, could not be used

**Found by** a model that reviewed the manual's limits.

**How it showed.** A certificate turned up once the ledger ran again, or only the hotel's plan had been given it. Its booking stayed lost, since `recover plan` said that the ledger needs no recovery.

**Cause.** A plan was made only for a ledger without a quorum. Had one been made, its witnesses would have kept the units on sale, and it would have taken a booking whose units are on sale for one that had ended.

**Fix.** If the evidence proves a booking that an earlier recovery has lost and the chain lacks, a plan is made for a healthy ledger too, and counts on no witness. It is then an ordinary second recovery.

My first version signed that plan at once. It passed with one validator, and failed with four: when the first signer stopped, the others changed leader and added a block. So signing it now only halts the validator, and a second plan follows once the ledger is at rest.

**What no fix can lift.** One ledger's list can't put a bundle on another, so each needs such a plan, and all must have signed before one is finished. Having a planner fetch the partner's evidence doesn't help the ledger that plans first.

**Cost.** The ledger sells nothing from the halt until its lists are loaded. Late evidence of only a cancellation brings no plan, and the marketplace repeats that.

**Test.** `a_bundle_that_only_one_plan_had_proven_comes_back_by_two_more` in `chimera/tests/service/recovery/late.rs`.
