# A shared partition was recovered under rules 2 after everybody had consented

**Found by** a tester (a model), with `feed-skips-after-recovery-of-added-partition` and `added-partition-bars-large-recovery`.

**How it showed.** A network from 0.2.0 consented, made a backup, added a partition and later needed that backup. A feed there then skipped changes in silence. With 60,000 differing pools, no plan could be made at all.

**Cause.** All that was left of the added partition was its origin, which has rules 2. A recovery raised only the base chain's rules, since it couldn't tell whether the partners had consented. The same befell a partition
whose ledgers consented during an outage.

**Fix.** The planner asks each partner's base chain, on its own disk or by a roll call in which a third of the weight must agree. A partition is recovered under the newest rules to which all of its ledgers have consented, and each
signer asks again. A plan that leaves a doubtful chain on rules 2 now always says what that means for cursors and tokens.

**Cost.** Up to 3 s for each partner with a silent validator, only where a partition is on older rules.

**Test.** `a_shared_partition_is_recovered_under_new_rules_only_if_its_partner_has_consented` in `chimera/tests/service/recovery/mishaps.rs`.
