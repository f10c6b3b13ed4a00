# A validator refused its own plan

**Seen.** A model that ran the tests under load saw `both_plans_pass_a_joint_handover_in_either_order` fail in three runs of eight, once with 0.4.0. The plan kept height 5, and its signer 6.

**Cause.** The partner's backup was one block later. The planner knew of a handover, so that block's quorum counted only for the partner. It was logged all the same, and a replay believes its log for every ledger.

**Fix.** A planner that passes a handover and trails a partner starts its validator again, and plans from what a signer will see. The replay itself is unchanged, since a log doesn't say for which ledgers a quorum had counted.

**Test.** `a_planner_that_passes_a_handover_can_sign_its_own_plan_though_the_partners_backup_is_later`.

**Cost.** Such a plan surveys the validators twice.
