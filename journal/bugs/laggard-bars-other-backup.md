# A surviving disk bars the switch to another backup

**Found** on 2027-01-08 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A plan was refused because of a damaged backup. With an older backup in its place it was still refused, if a validator with an intact but older disk, or a gateway, had run beside the damaged one.

**Cause.** By inference from the runs, every process learns the damaged backup's later decisions, and a validator logs them and tells of them again.

**Fix.** None in the program, and no attempt. Forgetting a logged decision would weaken the guard that keeps a plan from dropping certified blocks. The manual now has the steps with which the tester recovered.

**Cost.** A validator that is put on a backup of itself is no witness.

**Tests.** `intact-laggard-bars-other-backup` in `known-issues`, which is expected to fail.
