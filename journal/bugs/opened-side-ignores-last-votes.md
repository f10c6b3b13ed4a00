# An opened partition ignored the last votes

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** A quorum started on copies from before its first vote in a partition that had opened by itself, or on copies that lacked that folder. `DATA_DIR.votes` was untouched. The chain forked, and a room was certified
twice. Such copies also passed for witnesses in a recovery, which then revoked a proven bundle.

**Cause.** `Lost` meant both "may lack votes" and "has no vote, and awaits the base chain's word". The node took the second for the first, and so showed the replica no last votes. It then took the base chain's word for
a rejoin, and erased them.

**Fix.** `rejoin/standings.rs` alone decides whether a log is current. `Replica::open` is given the last votes, and the node only stores their bytes. An unborn side has a state of its own, and is compared with the last votes
when it is born. Three more holes in that file were closed with it:

- It had the latest 1b and 2a. A repeated vote, a vote for another ledger or a run's first 1b could so replace a higher one. It now has the highest of each kind for each ledger.
- A rejoin emptied it. Now only votes go that the log will never have, so a copy from before the loss is still seen.
- A failed write turned it off. See [missing-journal.md](missing-journal.md).

| Weighed on paper | Why not |
|---|---|
| Compare an unborn side at once, in `Replica::open` | A recovery can lose an opening. The side then opens again, and every validator that had kept its last votes would count as lost there. Only the new opening's epoch tells those votes apart. |
| Let a rollback in one partition count for the whole disk | Each partition's own votes already say whether its log lacks one. Damage to one log's last write would cost 64 blocks in each of thousands of partitions. |

**Cost.** The file has a new format, and the old one is still read. It is opened and closed for each vote, so that it takes no descriptor. That was not measured. It is still not synced, so a power cut can hide
a copy from the half minute before it.

**Tests.** The first five in `consensus/tests/scenarios/standings.rs`. Every second validator in the simulator now keeps last votes, and has no excuse after a rollback.
