# A token passed if it named more recoveries than its chain had kept

This closes most of what `token-passes-after-second-recovery.md` and `token-passes-at-planned-handover.md` had left.

| Case | Fix |
|---|---|
| The token names recoveries that the replica doesn't know of. | Either may be on the lost chain, so even a `local` read asks the ledgers' quorums. It is refused once they confirm the replica, and `behind` if they don't. Cursors do the same, where `local` ones had been `behind` for ever. |
| Two plans began with the same byte. | A place has eight bytes of digest, in a field of its own. |
| A certificate of a lost recovery had an epoch that is in use again. | A side records the time of the last block before each cut, and the earliest since. A block whose time or epoch is on the wrong side for its height is lost. |
| A plan kept blocks that were only proposed, and lost ones had their heights. | A certificate is refused if it is later than the last kept block, as a new leader's is unless its clock is behind. Older cursors are all refused, since not every replica knows where the decided records ended. |
| An earlier plan had decided a handover and the blocks before it. | Every height that the handover doesn't settle counts as beyond the cut. |

| Design that was weighed | Why not |
|---|---|
| Answer `behind` without asking. | Clients attach tokens only to `local` reads, so one lost token would have stopped those for good. |
| Begin the cut after the last block that is known to be decided. | It was built. A fault run (`record/recoveries 7`) then kept eleven such blocks, and reads were refused for writes that stood. |
| Put the block's time or hash in every token. | The verifiers of 0.2.0 and 0.3.0 would take every booking for a forgery. As it is, they fail only on a chain that has lost blocks. |
| Ask a quorum whenever a token names a handover that is the last block. | A partner that hands over to dead validators would stop the others' `local` reads. |

**What stays.** The token of a lost block that had replaced a kept, undecided one is the same text as the kept block's, and passes. Its write is missing unless evidence has restored it.
Between a plan that only decides a handover and the next plan, the chain looks like one whose ledger went dark after a handover. A process that is serving then lets a `local` read pass with the token of a block that the handover has replaced.
An operator's certificate from a lost recovery can pass in the partition that its write was sent to, if the third or a later recovery has gone back to a longer rival of that chain. That partition has no time of the sender's blocks. The write's token is refused.

**Tests.** `inventory/tests/inventory/rewinding.rs`, where three had been expected to fail, and the last in `gateway/tests/api/reading.rs`.
