# A validator of two ledgers with a dropped handover stops their bundles

**Found by** the model that [fixed this for a validator of one ledger](forgotten-handover-ends-bundles.md). **It is open**, and nothing more was built.

**How it shows.** A machine returns with a handover of one ledger that a recovery forgot. If it is in the partner's set too, their partition works solo until the machine is emptied or removed.
Any such machine can also give its handover to an empty process that meets it first. That process then can't verify the recovered ledger's decisions.

**Cause.** Both handovers have real signatures. The partner's validators see one of their own on a rival line, just as if a Byzantine ledger had misled it.

**Why no small fix is safe.** If they went on with joint blocks, that validator could commit none of them. A Byzantine ledger could so put correct validators of its partner out of use, and one faulty validator more would stop that partner.
The word of the recovered ledger's quorum doesn't help, since that is the ledger in doubt. For the same reason the machine can't empty itself: a faulty ledger could then erase its partner's votes.

**Tests.** `bundles_go_on_beside_a_validator_of_both_ledgers_with_a_dropped_handover` and `an_empty_gateway_that_meets_such_a_validator_first_still_takes_the_true_set`, in `consensus/tests/scenarios/partner.rs`, are expected to fail.
