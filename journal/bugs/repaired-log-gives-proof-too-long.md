# A repaired log gave a proof that no verifier accepts

**Found by** seed 2720040112 of the simulator on 0.5.0.

**How it showed.** A gateway answered with a certificate of 1,179 headers, where verifiers accept 1,024.

**Cause.** Damage had taken the log's first blocks, so the rest was replayed only once a peer had filled that hole. By then the start was over, and a retired set's decision counts only on a block that is known to lead to the ledger's last handover. The headers that show this hadn't come, so every logged decision was dropped. The first that counted was on the handover's parent, and it became the proof of all blocks below.

**Options.**

- Trust the own log after the start too, as during it. That is one line. But a start answers nobody, and this replay does: it could certify a block that a recovery is known to have dropped.
- Pause the replay until the headers are here. Validators with different holes may have nobody to ask.
- Keep such a decision with its block, and apply it once a decision that counts descends from that block. This trusts nothing new, and was chosen.

Peers' decisions can be dropped in the same way, for the blocks of a long hole. So a replica also gives no proof at all beyond the limit. A gateway then sends the batch again, as it does for a block that came in a snapshot.

**Test.** `a_repaired_log_proves_a_retired_sets_blocks_by_their_own_decisions` in `crates/consensus/tests/scenarios/disks.rs`.
