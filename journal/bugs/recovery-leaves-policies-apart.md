# A recovery left a ledger's partitions with different rules

**Found by** models that tested recoveries and had written none of the code, with `cap-forgets-owners-after-recovery` and `cap-changed-after-backup-stops-sales --new`.
The dropped revocation and reopening were a reader's lead, which a test of the state machine has confirmed.

**How it showed.** After a recovery an account held 7 rooms under a cap of 4, because another pool had had a cap since the backup. A cap that was first set after the backup
left bookings `pending` for ever. A revocation or reopening that was on its way never took effect, though the base chain kept its key. A suspension from after the backup was undone.

**Cause.** The plan compared units, and nothing else that a base chain tells its partitions. The base chain only told them again what it still had. That lifts no rule, reopens
nothing and repeats no order. It also numbered the caps' new rounds by the backup's time, below rounds for which a partition had already looked for owners.

**Fix.** Under rules 3 the plan compares those too (`reads/policy_audit.rs`), and each side's repair has *amends* (`local/amends.rs`). A partition that has received more than
the base chain remembers sending has the later word on pools and accounts. Otherwise the base chain has. The base chain also learns the newest round of any side, so all new rounds are later
than all old ones. That replaces the exchange of `cap-stuck-after-recovery.md`, which compared only one pool's rounds.

| Tried on paper | Why not |
|---|---|
| Compare a `Begin` with the partition's newest round | A new partition gets old rounds in any order, and it mends only rounds. |
| Let the base chain's word hold always | It would drop confirmed caps and suspensions that a disk still has. |
| Send the dropped transfers again | A reopening would arrive after the recovery's closures, and put a unit on sale that a lost block may have sold. |
| Have shared partitions send their rules home | It needs no list, but races with the operator's new rules, and only a base chain may speak for policy. |

**What is left.** Amends fill a repair up to 1.5 MiB. The plan counts what doesn't fit, and goes ahead. If several partitions are ahead by different amounts, the newest round and then the
block's time choose among them, which can be wrong. All sides still agree. A revocation that a partition had acknowledged and then lost is in no outbox, so it must be repeated under a new key.
The operator's key stays the base chain's.

**Cost.** A repair has a new last part, which takes no byte more when it is empty. The planner holds each pool's rules as well.

**Tests.** `inventory/tests/inventory/amending.rs`.
