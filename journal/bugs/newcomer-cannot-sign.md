# A newcomer couldn't sign the recovery that needed it

**Found** on 2027-01-08, when a test failed in CI, and then in 7 of 16 repeats.

**How it showed.** `recover finish` demanded a newcomer's signature, and `recover sign` said there that it doesn't run all of the ledger's partitions.

**Cause.** A validator runs a ledger's partitions once a decided handover names it. Here the handover is undecided, so the newcomer could sign only if it had come by a decision all the same.

**Fix.** A newcomer that an approved plan names starts those partitions when it signs. Waiting for them was tried first, and 1 of 24 runs still failed.

**Cost.** If the plan is given up, the newcomer goes on running them.

**Test.** `newcomers_are_no_witnesses_after_a_handover_that_lost_blocks_may_have_replaced` in `crates/chimera/tests/service/recovery/mishaps.rs`.
