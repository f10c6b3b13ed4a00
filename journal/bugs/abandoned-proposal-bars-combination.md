# An abandoned proposal barred its ledgers' partition for good

**Found** on real processes, by a model that tested the upgrade from 0.3.0.

**How it showed.** The hotel had approved `ferry+hotel`, and the proposal was given up as the manual said. After the upgrade every bundle of the two stayed `pending`.

**Cause.** A ledger that has approved a listed partition opens no other of the same ledgers, since a key could book in both. Nothing told its chain that the proposal was dead.

**Fix.** `chimera directory abandon` asks the validators of the ledgers that are missing from the proposal. If one has moved past the set that the proposal names without approving it, the ledger replaces its approval with one of nothing. Execution is unchanged.

**Why it takes a step.** The approver's chain has only the proposal's hash, and no way to verify another ledger's state. Taking `partners allow` for the operator's word was rejected: if the proposal were then installed, gateways would turn to it, and the bookings in the opened partition could not be reached.

**Test.** `a_partition_opens_once_its_proposal_can_never_be_installed_and_is_abandoned`.
