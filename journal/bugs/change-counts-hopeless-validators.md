# A change of validators counted on ones that could never vote

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** `validators set` exited with 0 and stopped the ledger. The new set's quorum needed a member with blocks that a recovery had dropped, or a member or a newcomer that still ran 0.2.0 under rules 3.

**Cause.** The check counts whoever is catching up, and the roll call gave that name to anybody who answered and didn't vote.

**Fix.** A validator says whether it is on a dropped fork, and which rules it knows. The status has the absences `dropped_fork` and `old_release`, and the gateway asks the newcomers that it counts on too.

**Cost.** One more call to those newcomers.

**Tests.** `a_change_of_validators_does_not_count_on_one_with_dropped_blocks` in `chimera/tests/service/recovery/mishaps.rs`, and `a_newcomer_that_names_no_rules_counts_only_under_those_of_0_2_0` in `gateway/tests/api/validators.rs`.
