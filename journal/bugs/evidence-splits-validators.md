# Evidence from a chartered ledger made correct validators differ

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** A validator of the hotel signed twice in the chartered ferry. Those of the hotel's validators that had the ferry's charter dropped it, and the others diverged. So did a later newcomer.

**Cause.** A vote's digest covers its partition's charters, and execution took those from the process's table.

**Fix.** Under rules 5 the entry brings the charters' ids, so its verdict rests on the entry and the genesis. For a stored block of rules 4, a replica tries each combination of verdicts on up to eight such entries, and takes the one that gives the header's results. Nobody votes for such a block unless a quorum has vouched for it.

A search of execution found two more uses of that table. Voters checked imports with it, and cached a false verdict while a charter had yet to arrive; they now use the base chain's charters. A side kept the whole table as of its start; it now keeps only what all of its replicas know.

The first attempt checked evidence with the base chain's own charters. That is deterministic too, but a ledger would have kept a validator that had signed twice for a stranger, against the manual's promise.

**Cost.** A new kind of entry. It shows the offender's other ledgers the hashes of charters, beside the numbers that they saw before.

**Test.** `evidence_from_a_chartered_ledger_has_one_effect_whatever_charters_a_replica_has` and the next in `inventory/tests/inventory/validators.rs`.
