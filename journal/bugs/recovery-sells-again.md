# A recovery put sold units on sale

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code. The doubly booked pool was a documented limit.

## How it showed

- A hold was in the backup and was paid for later. After the recovery it expired, and its room was sold again.
- Rooms were brought home and sold while the partner was dark. The shared partition kept them on sale.
- A validator that the partner took on after its own recovery "vouched for every bundle", though nobody had them.
- A partner's validator that had once lost a disk never counted as a witness again.
- One unit that two partitions had booked barred its whole pool for good, while reads showed free units.

## Cause

The plan took a unit for safe unless it was free in a partition for which nobody vouched. But a partner has no part in solo blocks, and a lost block can change
a taken unit too: it can confirm a hold, or cancel a booking and sell its unit again. The planner also asked a partner's validator for its standing in the *recovering*
ledger. A newcomer's is intact from birth, and a wiped one never regains it, since it doesn't vote there.

## Fix

`consensus/src/witnesses.rs` has the rule. Only the ledger's own witnesses keep units on sale, so signers no longer take the planner's word for anything that bears on a sale. A partner's word
only changes what the plan says of bundles. It needs intact logs in the partner's own ledger, and no recovery or joint block on its chain beyond the kept one.

Under rules 3 the recovery's block closes every taken unit of such a partition, and any unit that is booked twice. A shared partition tells the base chain, which tells the others, so that a move
doesn't open the unit. The base chain's own word of a pool's policy no longer reopens anything, since it crosses that news on the way. `chimera reopen --list` takes the plan's second list.

| Tried on paper | Why not |
|---|---|
| End the holds, and withdraw their units | It misses bookings that were cancelled and sold again, and an unsettled block's holds can't lapse. |
| Keep a freed unit out of the pool | Restocking it elsewhere while its booking stands makes two copies, and gateways would need new state. |
| List the units in the plan's block | A block holds about 40,000 pools. |

## Cost

A ledger with too few witnesses of its own now has to restock its shared partitions too, and to reopen what was booked. Each pool with a booking gets a policy of about 200 bytes until then.
A chain on rules 2 closes nothing, and its plan tells the operator to.

## Tests

`modelcheck/tests/witnesses.rs` tries every history of five steps with every loss, and shows that either old rule sells twice. Its first version passed with the partner's word
planted, because each sale at home ended the outage first. `chimera/tests/service/recovery/mishaps.rs` has the cases on real processes.

The manual was also followed once on a ledger with 60,000 pools, 8,572 bookings and holds, shared pools, caps and a closure. Planning, signing and finishing took 16 s on a busy machine, and
both lists were loaded 17 s later. Nothing was sold before that, and no unit twice after it.
