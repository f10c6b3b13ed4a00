# A dropped fork's pruning spoiled the extracts of the chain

**Found** on real processes, by a model that tested them.

**How it showed.** After a recovery on a ledger whose pruning was due, new gateways rejected every validator's extracts until a later snapshot.

**Cause.** A validator keeps a chunk as it was before its pruning, to make the extracts of older blocks. It kept the first version that any executed block had pruned, also one on a fork that was dropped. The chain had other records under the same ordinals. Only the remade extracts were wrong, and the state was not.

**Fix.** Each block holds the chunks that it has pruned, and they join the history once it is committed. Until then they are read from the records' undo log.

**Cost.** None that was measured.

**Test.** `a_pruning_on_a_dropped_fork_spoils_no_extract` in `inventory/tests/inventory/privacy.rs`.
