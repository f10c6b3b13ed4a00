# A last change of validators that nobody proves leaves two lines of sets

**Found by** a tester (a model), with [an older backup](recovery-from-older-epoch.md).

**Why no fix is possible.** The plan and its signers see exactly what they would if the change had never been made, and must then let the last known set sign its successor. Whoever has kept the lost handover sees that set sign two successors, which is also what its leaked keys would show. Numbering the recovery's set otherwise changes nothing, since the signer is the same. Letting a recovery's handover outrank the other would give every retired set a way back.

Any proof is enough to avoid it: a gateway's disk, an archive, a partner or a client's history of the sets.

**Test.** `whoever_has_a_handover_that_nobody_showed_can_follow_the_recovery` in `inventory/tests/inventory/retired_evidence.rs`, which is expected to fail.
`a_recovery_that_has_missed_a_handover_is_the_very_handover_that_leaked_keys_can_sign` in `indistinct.rs` shows a follower the same two handovers, byte for byte, in a history where it must follow the second and in one where it must not.
