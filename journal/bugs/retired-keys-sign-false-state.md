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

**That left two ways,** which scenarios then showed. After a change of all validators the set that left was believed until the next handover, which may be never. And a forger could keep quiet about the handovers, so that a
newcomer took an old set for the latest.

**The second fix.** The set before is needed only while the latest has no state. Once that has a polka, over a third of it are correct and have the state. A forger can hide the polka, so the replica needs the opposite shown: statuses from a quorum of the latest set, with no lock of
its epoch. Statuses of 0.2.0 have that too. And a validator that is in no set takes no snapshot, since no correct peer would offer it one.

**Its cost.** After a change of all validators, newcomers begin to copy the state only when a quorum of them is up. Later ones need a third of the latest set to offer one same snapshot.

**What no protocol can fix.** A process that knows of no set later than the leaked one can be shown a rival handover, and any past and state with it. Take two worlds with one genesis, in which the old set has handed over to X and to Y, and
in each its leaked keys later forge the other's history. Until it hears of both, the process has seen the same in each, and it must go on in the one where that is the truth. Having heard of both, it still can't tell which is. Only a checkpoint helps.
The same holds for a client, and for a gateway or a member of the leaked set that is told of no handover at all.

**Still on trust.** The set that left is believed until the new one has begun, which is before `status --retired` agrees. A recovery takes the one copy that it has, on its quorum alone. And in a shared partition a gateway
takes the word of any one ledger's latest set, or a partner could keep every gateway out. So false state there takes a partner beyond its bound as well as the other ledgers' retired keys.

That retired keys could approve a false addition was [fixed later](retired-keys-approve-addition.md).

**Tests.** In `consensus/tests/scenarios/retired.rs`: `retired_keys_cannot_give_a_newcomer_false_state_for_a_true_block`, the one after it, and `a_newcomer_that_has_not_heard_of_its_handover_takes_no_snapshot`.
`retired_keys_cannot_mislead_a_newcomer_that_hears_from_them_first` is expected to fail.
