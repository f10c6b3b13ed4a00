# A second recovery from the old backup ignored every newer certificate

**Found by** a tester (a model), with `second-recovery-ignores-newer-certificates`.

**Cause.** A recovery begins a new epoch with the same validators. If its handover is lost too, nothing proves the set that newer certificates name.

**Fix.** A quorum that names an unknown later set is checked against the keys and weights of the latest known one. Those validators sign the recovery itself, so their quorum is as good under any number.

**What stays.** If lost changes have replaced validators, their certificates still need a history of the sets.

**Cost.** None.

**Test.** `a_certificate_from_after_a_lost_recovery_counts_though_nothing_proves_its_sets` in `inventory/tests/inventory/retired_evidence.rs`.
