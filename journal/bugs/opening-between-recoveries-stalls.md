# A partition that was opened between two recoveries stalls when it opens again

**Found by** a model, in the test of [another fix](token-of-opening-between-recoveries-passes.md).

**Cause.** Both recoveries from one backup begin the same epoch. The last votes have the lost opening's votes of that epoch, so the validators abstain in the new one.

**Attempt, undone.** The planner read its own last votes. If the base chain had no witnesses, it took in each side with a vote of a later epoch than the plan's, as opened by the present set. Signing then ended an epoch there, as on the base chain.
With one validator for each ledger, the partition took bundles again, and the lost token and certificate were still refused.

**Why it failed.** A plan logs the openings that it presumes, even if it is then discarded, and this one was a guess. With two validators, a plan without evidence was followed by one with a gateway's disk, which has the true opening of the later set.
That plan was refused, with the advice to empty the disk and give no such evidence. Without the change it restores the bundle. A stall is the lesser bug.

**Not built.** Each signer could forget its last votes of such sides. But a partner that was given up may still have that epoch's chain, and those votes are all that keeps the key from contradicting it.

**The manual's remedies,** run for the first time:

| Remedy | Result |
|---|---|
| A certificate as evidence for the second plan | It still stalls, also with the first plans as evidence. By reading, nothing proves the set that signed it. The manual no longer offers this. |
| A gateway's disk | The bundle comes back, and the partition sells. |
| One more recovery of each of its ledgers, after the stall | The partition sells. The first plan may only bring the base chain to rest. The manual now has this. |

**Tests,** in `chimera/tests/service/recovery/sides.rs`. `a_partition_opens_again_although_the_last_votes_have_its_opening_between_two_recoveries` is expected to fail.
`a_gateways_disk_restores_an_opening_between_two_recoveries_even_after_a_plan_without_it` and `another_recovery_starts_a_partition_that_the_last_votes_have_stalled` show the remedies. The first of those two has the steps that broke the attempt.
