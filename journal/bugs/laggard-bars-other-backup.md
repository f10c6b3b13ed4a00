# A surviving disk bars the switch to another backup

**Found** on 2027-01-08 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A plan was refused because of a damaged backup. With an older backup in its place it was still refused, if a validator with an intact but older disk, or a gateway, had run beside the damaged one.

**Cause.** By inference from the runs, every process learns the damaged backup's later decisions, and a validator logs them and tells of them again.

**Fix.** None in the program, and no attempt. Forgetting a logged decision would weaken the guard that keeps a plan from dropping certified blocks. The refusal is right, since those blocks were decided. The script recovers at once if the plan from the older backup has `--give-up-missing`, so the manual now says that in place of emptying and restoring every disk.

**Cost.** Such a plan counts on no witness.

**Tests.** `intact-laggard-bars-other-backup` in `known-issues`, which is expected to fail.
