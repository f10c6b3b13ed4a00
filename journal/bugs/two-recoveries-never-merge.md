# Two recoveries left chains that could never merge

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** The hotel was recovered from a backup. A saved disk then gave the railway a later bundle, and its recovery kept that. Both exited with 0, and no merge ever committed.

**Cause.** The railway's chain had settled a block that the hotel's had dropped, and a merge can't void a settled block.

**Fix.** A plan that may lose bundles waits for every validator of its partners, unless `--without` gives one up. No plan builds on a chain that has settled what a partner's recovery has dropped, unless `--without` names that partner, whose word could be false.

The first version looked for a recovery on the partner's chain as the planner had decided it. The test failed now and then, because a planner that got the saved disk's blocks first never
executed that recovery. The check now needs only the handover's height.

**Cost.** The operator must name a partner's validators that are gone for good.

**Test.** `no_plan_leaves_two_chains_that_can_never_merge` in `chimera/tests/service/recovery/mishaps.rs`.
