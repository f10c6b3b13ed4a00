# A repaired log stayed lost for the ledgers that its validator didn't serve

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** Two of four validators were restored or repaired, one after the other. Later a second ledger opened its side of the partition, or took those two on. That ledger then had no quorum there, with everybody up.

**Cause.** A loss is logged for all of a partition's ledgers, since the key may have voted for any. Only a rejoin ended it, and a validator rejoins only the ledgers that it serves.

**Fix.** Once the log has come back for one ledger, `Standings::to_clear` ends the loss for another in two cases.

- All ledgers have decided a block that was made after the loss, and the validator isn't in that ledger's set, or the set has changed since. Its lost votes can then only be of epochs that have ended.
  This needs the other ledger's own decision, so a faulty partner can't bring it about.
- That side hasn't begun. It then counts as unborn, like a side with no folder, and the base chain and the last votes decide when it opens.

Both are also read from a stored log, so a partition that 0.4.0 left without a quorum goes on after the upgrade. For a side that has opened since, the log must have the comeback before the opening, and no quorum of that side.
That is less than a proof, since 0.4.0 erased the last votes at a rejoin. It is wrong only for an old or damaged copy of a disk that had voted for the side, if neither its own base chain nor any peer showed it the opening
during the whole rejoin. Such a validator still asks its witnesses before it votes.

| Weighed on paper | Why not |
|---|---|
| Log a loss only for the ledgers that the validator serves | An old disk doesn't know which those are. |
| End it after a linearizable read of the other ledger | It needs polling while that ledger is dark, and can't mend a ledger that has no quorum any more. |
| Let the base chain's word override the loss | It can't tell damage before the opening from damage after it. |

**What is left.** A partition that has decided no joint block between the repair and the other ledger's handover still counts the newcomer as lost there. A model that tested this fix showed that on real
processes, where a third ledger had yet to open its side. Two mends were weighed, and neither was built. To count that ledger as unborn would also undo the mark that keeps a recovery's newcomer from being a witness. And `validators set`
can't refuse the change until a roll call tells an unborn side from a lost one.

**Cost.** One more record in the log. No format changed.

**Tests.** The last five in `consensus/tests/scenarios/standings.rs`. The simulator checks each cleared loss against the votes that the key has really sent.
