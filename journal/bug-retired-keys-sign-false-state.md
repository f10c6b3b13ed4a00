# A retired set's keys gave a replica false state for a true block

**Found by** reading (a model); `retired-keys.md` had it under what is left.

**How it showed.** In a scenario, both ledgers replaced all validators twice. One faulty validator of the latest set then offered a wiped one the true snapshot's header,
with another piece, signed by the first set. It was installed. At 5% churn an hour, two thirds of a set have left within a day.

**Cause.** Headers show that a block leads to the latest handover, but none commits to the state. So the pieces rested on the quorum of the block's own set, however old.

| Option | Against |
|---|---|
| A later header names the last snapshot | A header's shape is fixed, so it takes a new entry, and a proof that must be stored and served. It waits for rules 3, and a handover can come first. |
| Each set signs the last snapshot again | A round of votes after each handover, which the next can also outrun. |
| A third of the latest set must vouch | After a change of all validators none of them has the past. That is why `retired-keys.md` turned it down. |
| A third of the latest set, or of the one before | That one stays trusted until the next handover. |

**Fix.** The last (`sync/vouchers.rs`). A validator vouches by having signed the snapshot, or by offering it. A correct one offers only what it wrote or took by this rule, so trust passes
from set to set with no new message, and 0.2.0 vouches too. A recent snapshot's signers are enough. For an old one the replica asks everybody once.

**Cost.** Once the signers of the newest snapshot are under a third of both sets, a newcomer needs a third of either to be up. One copy was enough before, though nothing commits with so few.

**What is left.** The fault bound still covers retired sets, for three reasons. After a change of all validators at once, the set that left is believed until the next handover.
A recovery takes the one copy that it has, on its quorum alone. And a verifier that has seen no handover can be shown a rival one.

**Test.** `retired_keys_cannot_give_a_newcomer_false_state_for_a_true_block`. It also shows that a newcomer gets the true snapshot of a set that is long gone.
