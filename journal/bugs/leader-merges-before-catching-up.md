# A correct leader built an invalid merge

**Found** by seed 48 of the simulator, once an unrelated change had given it another run.

**How it showed.** A validator that had lost its disk came to lead while it caught up. It built a merge that its own execution refused, and gave up its term. The block never left it.

**Cause.** It had one ledger's chain to height 139, which had settled 136, and knew the other's decisions only to 126. It took those for the two tips. Why it lacked the later decision just then wasn't traced.

**Fix.** A leader waits while any tip is below what another has settled.

**Cost.** If a Byzantine partner's chain claims too much, the term fails by its deadline, and not by the leader's silence.

**Test.** `no_merge_is_built_on_less_of_a_chain_than_another_has_settled` in `consensus/src/proposer/opening.rs`.
