# The limits of a recovery that stay

A model went through the manual's limits on 2027-01-08. These are arguments, and none of the rejected designs was built.

## No protocol can lift these

| Limit | Why |
|---|---|
| With too few witnesses, the operator's changes and the bookings that [nobody proves](evidence.md) are lost, and their certificates still verify. | No disk has the blocks, and a certificate is checked offline. |
| A witness that lies, or has an old copy of its disk, can hide a block. | The others then see exactly what they would if that block had never been decided. |
| A quorum of keys must survive. | Verifiers follow the sets by their quorums. If the operator's key could stand in, its theft alone would fork the ledger. |
| A block that only a gateway saw is lost. | An extract leaves out other parties' entries, so nobody can execute the block. Its bookings are now [restored](evidence.md). |
| No recovery undoes a change of validators that another partition has seen. It can [leap over one](archive.md#the-leap), which this review had missed. | The second handover for that epoch is just what leaked keys of the old set would sign. A partner that accepted one would accept the other. |
| Newcomers or leavers can't check the repairs amid a change. | They aren't sent the blocks of a set that lacks them. |

The planner's word on a partner's witnesses changes only the plan's text, since those keep no unit on sale.

## Chains on rules 2

Each flaw there needs an effect that 0.2.0 doesn't compute, and a partner or a gateway on 0.2.0 must reproduce the recovery's block.

| Design | Why not |
|---|---|
| Make every recovery's block under rules 3. | It stops all bundles with a partner that hasn't upgraded, which was [a bug](bugs/recovery-stops-old-partner.md), and takes away that partner's choice. It is done [where a consent survives](bugs/recovery-forgets-consent.md). |
| Put the operator's `close` into the recovery's block. | Rules 2 take that only on a base chain. It would mend that one flaw there, and none in shared partitions. |
| Withhold every pool that has a taken unit. | Rules 2 never lift that. |

`a_recovery_under_rules_2_closes_the_taken_units` in `inventory/tests/inventory/reconciling.rs` is expected to fail.
