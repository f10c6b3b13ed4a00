# `finish` dropped a block that a returning disk was locked on

**Found by** the test `finish_refuses_a_plan_that_another_has_replaced_or_a_returning_disk_has_overtaken`, which failed once on a busy machine.

**How it showed.** A validator came back with its votes for a certified booking, and `finish` went on and dropped that.

**Cause.** The validator objected only if it knew of a decision. Decisions reach the log lazily, so one that was killed may have only its votes.

**Fix.** It also objects if its highest polka or its lock is beyond the plan.

That test and `no_plan_leaves_two_chains_that_can_never_merge` were also wrong. Each killed a validator that no quorum needs right after a read, and relied on its disk having what it had shown. It may not even have voted. They now stop it, which syncs its log.

**Cost.** None.

**Test.** `a_polka_beyond_a_handover_overtakes_it_even_without_its_decision` in `consensus/src/salvage.rs`.
