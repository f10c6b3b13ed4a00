# A heavy newcomer never filled a hole below its peers' snapshot

**Found by** a tester (a model), on real processes, while checking [the fix for a lost snapshot](heavy-validator-cannot-retake-snapshot.md).

**How it showed.** A newcomer with 80% of a ledger's weight caught up by blocks and voted. All validators lost power before it had written the last snapshot itself, and one bit of an old block in its log was flipped.
No bundle committed again, although its votes were whole and four peers had that block in their logs.

**Cause.** A start replays only the blocks above the snapshot, and a validator served only those. So the restarted peers offered their snapshot in place of the block. The set before had certified that,
and the peers were [too light to vouch for it](retired-keys-sign-false-state.md), so the newcomer rightly refused.

| Option | Against |
|---|---|
| Believe the set before, or the light peers | Retired keys could then give false state to a validator that decides alone. |
| Vote only with a certified snapshot | It changes a voting rule, and stops the ledger while the snapshot is written. |
| A start archives the blocks below its snapshot too | Every start reads them, and newcomers replay them where they took a snapshot. |
| Ask for the block by its hash, once an offer is refused | Peers must find blocks that they haven't replayed. |

**Fix.** The last, which was the only one built. After a refused offer, the next question for a hole names the greatest height, which asks for that block and its nearest ancestors wherever they are in the log.
The replica asks so only while it helps, and so still sees offers. A peer reads the blocks below its snapshot when it is first asked (`sync/leftovers.rs`).

Nothing new is trusted, since the logged child vouches for the block as for any hole. Nothing stored changes, and no message changes its form. By its code, 0.2.0 answers such a question with no blocks.

**Cost.** A peer that is asked reads the old part of its log once after each start, 32 MiB for each question, and keeps a hash for each of those blocks. It wasn't timed.

**What is left.** The block must still be in some peer's log, which reaches back to the snapshot before the last. A validator this heavy that has missed two certified snapshots, and then loses a block below both, needs a recovery.

**Tests.** `a_validator_that_can_trust_no_snapshot_gets_a_lost_block_from_below_it` in `consensus/tests/scenarios/disks.rs`, and the one after it. The third there is expected to fail, and shows what is left.
The tester's script had no bundle in 45 s before the fix, and has one after 5 to 7 s with it, in three runs.
