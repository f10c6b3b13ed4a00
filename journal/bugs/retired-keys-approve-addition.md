# Retired keys could approve a false addition after a checkpoint

**Found by** a model that [fixed a related bug](retired-keys-sign-false-state.md).

**How it showed.** A verifier trusted a checkpoint in which every ledger had changed its validators. It still took an addition that the first sets had signed, and with that a partition in which their keys could certify anything.

**Cause.** An approval is verified from the genesis on, by handovers that it brings itself. The checkpoint had no part in that.

| Option | Against |
|---|---|
| Refuse every approval by a set that is known to have retired | A true addition may be installed long after its approval. Any client that restarted in between would be shut out for good. |
| A handover commits to the last approval | It changes headers, waits for rules 3, and most clients never see a base chain's handovers. |
| The checkpoint names what was installed or approved | Chosen. |

**Fix.** A node's checkpoint has the installed additions' hashes, and for each ledger its present set and the approval that a quorum of it reports. Any other addition must be signed by that set, or one that it has handed over to.
One ledger that fails this is enough to refuse. Processes check at a start and when the directory grows, and the three clients share the verifier. Commands asked the gateway for additions before they read their checkpoint, and now do so after.

**Still so.** A checkpoint of 0.2.0 opens, and protects no more than it did. A client can't learn what was approved, so a checkpoint that it saves only passes on what it was given. A ledger whose quorum the node doesn't reach is left out.

**Cost.** It waits for a consent to rules 3, since [0.2.0 can't read the new checkpoints](checkpoint-unreadable-by-0.2.0.md). `/v1/checkpoint` takes a roll call. An approval that was given up before the checkpoint, and is installed all the same, needs a new checkpoint.

**Tests.** `a_checkpoint_keeps_retired_keys_from_approving_an_addition` in the client's tests, and `chimera/tests/service/false_additions.rs`, where real validators sign the false addition on a copy of their disks.
