# Two recoveries left chains that could never merge

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** The hotel was recovered from a backup. A saved disk then gave the railway a later bundle, and its recovery kept that. Both exited with 0, and no merge ever committed.

**Cause.** The railway's chain had settled a block that the hotel's had dropped, and a merge can't void a settled block.

**Fix.** A plan that may lose bundles waits for every validator of its partners, unless `--without` gives one up. No plan builds on a chain that has settled what a partner's recovery has dropped.

**Cost.** The operator must name a partner's validators that are gone for good.

**Test.** `no_plan_leaves_two_chains_that_can_never_merge` in `chimera/tests/service/recovery/mishaps.rs`.
