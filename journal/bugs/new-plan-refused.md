# The plan that `finish` asked for was refused

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** A plan was signed, and then two disks came back. `recover finish` said to make a new plan, and `recover plan` said that the ledger needed none. It stayed without a quorum.

**Cause.** The planner took every intact log for a voter, but the signer of a plan votes no more in that epoch.

**Fix.** The planner asks who has left the epoch. Those are still witnesses, but don't count toward a quorum that could go on by itself.

**Cost.** None.

**Test.** `a_new_plan_is_made_when_the_signers_of_the_last_leave_the_returning_disks_no_quorum` in `chimera/tests/service/recovery/mishaps.rs`.
