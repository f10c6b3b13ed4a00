# A token passed if it named more recoveries than its chain had kept

This closes what `token-passes-after-second-recovery.md` and `token-passes-at-planned-handover.md` had left.

| Case | Fix |
|---|---|
| The token names recoveries that the replica doesn't know of. | Either may be on the lost chain, so even a `local` read asks the ledgers' quorums. It is refused once they confirm the replica, and `behind` if they don't. Cursors do the same, where `local` ones had been `behind` for ever. |
| Two plans began with the same byte. | A place has eight bytes of digest, in a field of its own. |
| A certificate of a lost recovery had an epoch that is in use again. | A side records the time of the last block before each cut, and the earliest since. A block whose time or epoch is on the wrong side for its height is lost. |
| A plan kept blocks that were only proposed, and lost ones had their heights. | The recovery records those blocks' hashes in its `Tail`. A certificate at such a height passes only if it names one of them. A token there is refused, unless a partner is witness to the joint blocks. Older cursors are all refused, since not every replica knows where the decided records ended. |
| An earlier plan had decided a handover and the blocks before it. | Every height that the handover doesn't settle counts as undecided. |
| The second of those plans is still to come. | A read that names one of the last blocks of a chain which ends with a handover waits until the new set has decided a block or confirmed the read. Between the plans it does neither. |
| A third recovery went back to a longer rival of the chain that had sent an operator's write. | The `Tail` has the time of the last kept block in each of the ledger's partitions, so the receiver refuses a later certificate, unless it is of a repeat since the recovery. |

| Design that was weighed | Why not |
|---|---|
| Answer `behind` without asking. | Clients attach tokens only to `local` reads, so one lost token would have stopped those for good. |
| Begin the cut after the last block that is known to be decided. | It was built. A fault run (`record/recoveries 7`) then kept eleven such blocks, and reads were refused for writes that stood, even with their certificates. Their tokens are still refused, since the replacing block's token is the same text, and a needless error is better than a wrong answer. |
| Put the block's time or hash in every token. | The verifiers of 0.2.0 and 0.3.0 would take every booking for a forgery. As it is, they fail only on a chain that has lost blocks. |
| Ask every ledger whenever a token names a handover that is the last block. | A partner that hands over to dead validators would stop the others' `local` reads. So one ledger vouches for a committed block, and only a place on the partner's own chain waits. |

**Limits.** Certificates of rival recoveries are told apart by time, so the clocks must not be wrong by as much as lay between those recoveries. Only disks with whole blocks show a plan that a block was decided,
so a token can be refused although a gateway's disk or a certificate in the evidence proves its block.

**Tests.** `inventory/tests/inventory/rewinding.rs`, and the last in each of `gateway/tests/api/reading.rs` and `validators.rs`.
