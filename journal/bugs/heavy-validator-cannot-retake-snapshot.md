# A heavy validator that lost its snapshot never took it again

**Found by** the simulator, with seed 4500000293 on 5aabccd7. A model traced it.

**How it showed.** A key rotation gave a validator over two thirds of its ledger's weight. It took a shared partition's snapshot on the word of the set before, and voted.
Damage then took the log's record of that snapshot, but not its latest votes. Every peer offered the same snapshot again, and it refused them all, so its ledger stood still in that partition for good.

**Cause.** [A third of the latest set must vouch](retired-keys-sign-false-state.md) for a snapshot. It hadn't signed this one, the others together were too light, and the set before counts no more once the latest has begun.

| Option | Against |
|---|---|
| Leave its own weight out of the total | The others may then all be faulty, and could give it false state with retired keys. |
| Believe a list whose pieces are all on its disk | Pieces of two snapshots could be mixed. |
| It remembers which snapshot it had | A damaged file takes every record that is written only once. |

**Fix.** The last, in the one record that must be whole anyway. Each record of votes has the quorum of the certified snapshot behind its polkas, and a validator takes that snapshot on its own word.
That is the trust with which it would have started from the same snapshot in its log. The record keeps its form, and by its code 0.2.0 takes the quorum as any other on a snapshot.

**Cost.** One more quorum in each record of votes, with no further write or sync. It wasn't measured.

**What is left.** It doesn't help if the peers have only a later snapshot, which the set before certified and this validator never had. That was [fixed later](heavy-newcomer-never-repairs.md).

**Test.** `a_validator_takes_its_lost_snapshot_again_although_the_others_are_too_light_to_vouch` in `consensus/tests/scenarios/disks.rs`.
