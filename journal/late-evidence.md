# One rule for evidence that comes late

## The problem

A recovery for late evidence carried its list out as if nothing had happened since the first. [0.5.0 left](left-open-in-0.5.0.md) six bugs of that kind, with ten tests and scripts that were expected to fail. Two patches had been tried, and undone since they lost more than they saved.

## The options

| Option | Result |
|---|---|
| Merge the two histories, case by case | Tried in 0.5.0. A hold outlasted its original, which no plan expects, and an expired hold came back in a revoked pool. |
| Restore nothing whose key, units or pools any later block has touched | Not built. An expiry is such a touch, and so is every record that the first recovery has restored, and a sale that was cancelled again. It would lose bookings that 0.5.0 restores. |
| **Restore what no later block has built upon, and name the rest** | Chosen. |

A later block builds on a booking if it confirms, extends, amends or replaces it, and on its end if it sells or revokes its units, or finds it expired in a cancel. `evidence/late.rs` takes the contradicted changes and their keys out of the facts, before anything is weighed. So the weighing and the lists see only histories that one chain could have had. [The manual](../docs/recovery-cases.md#evidence-that-comes-late) has the cases.

Execution changes in two places, both under rules 6. A list can confirm an expired hold, which is the patch of 0.5.0 without replacements. And a base chain that has been recovered keeps the time of the last order to revoke each unit. A ledger that has never had a recovery pays nothing.

A use is dated by the recovery before it, and not by its record. The first recovery's own records are later than every lost change, and would otherwise overtake them all. So a confirmation counts by its key's answer, which keeps its first time.

## What each part mends

| Part | Bug |
|---|---|
| Ends and changes give way to later uses | A late cancel, replacement or amendment ended a newer hold. A late cancel ended a hold that was paid for since, which nobody had listed. |
| Replacements give way | The replacement of an ended booking came back. |
| The record of orders | A booking came back in a revoked pool. |
| Reclaiming expired holds | A paid hold stayed expired. |
| Changes that are news count as late | Evidence of only changes brought no plan. |
| A booking that has ended is no rival of one that has stood since | A further recovery revoked what a late one had restored. |

## What random histories showed

`late_histories.rs` loses one random history, goes on with another, makes a late plan, and then recovers once more from the first backup. Its first 48 cases passed. Three rounds of up to 2,000 then found six mistakes of mine, five of them in the further recovery:

- A replacement gave way to a hold that had expired before the late plan, which had therefore restored it. That came in two forms.
- A gateway's disk names the original of an outright replacement only in that one's end.
- An order to revoke counted as no news if its ledger's leg was gone, although it ends a hold whole.
- A confirmation didn't count as proof that its booking had stood, and nor did the record of a reclaimed hold.

A fourth round found a bug of 0.5.0. A held replacement was cancelled, and then one of its legs in vain. The first recovery recorded that leg's release, which a further one took for proof of a confirmation, and so it ended the original.

Two failures were the test's. One of those is a limit: if the later use is lost too, nothing tells a revocation or a cancel of some legs from one that came before that use on the same chain. A further recovery then restores it.

Further rounds found three more, one after the other. With those fixed, 1,200 histories of each of the seeds 6, 7 and 8 pass.

| History | What happened | Fix |
|---|---|---|
| The late plan left out an amendment for a newer held replacement, and the amendment's unit was sold since. | The further recovery restored the amendment, and so revoked the booking. | A replacement that keeps the leg's old units proves that the amendment is of another chain. |
| A held replacement's confirmation was lost, and its original was amended since. | The further recovery ended the original for a replacement that was revoked. | That revocation, like an expiry, ends only a hold that isn't confirmed. |
| A lost amendment took a unit of a booking that was used since. | The late plan revoked that booking, and its newer hold. | An amendment gives way as a lost booking does. |

## What is left

- If the newer replacement doesn't keep the amended leg, nothing shows that the amendment is of another chain. A gateway's disk that lacks it would, but a disk may have gaps, and a wrong guess would drop a true amendment in a first recovery.
- An expired hold whose extension was lost stays expired. A record can't make a hold open again without new deadlines in every gateway's mirror, for a hold that has usually run out by then.
- An expired replacement that was paid for stays expired, and its original stands. Bringing it back is what left a traveler with neither in 0.5.0.

## A partition that `--without` has missed

The experiment of 0.5.0 gave the first plan a gateway's disk. That plan then decides a recovery at the side's origin, which the partner's settled blocks contradict for good. A plan that misses the side has decided nothing there, so the partner's chain is still a true chain of this ledger.

A late plan used to pass over such a side, since its opening is of an earlier epoch, whose keys may have leaked. It now takes the side in if a validator says that it runs it, and the present validators are a quorum of the set that opened it. It keeps the partner's blocks whole, and the side catches up with the epochs through its channel.

That leaves the side that opens anew before the late plan is made. It has two openings, and a partition's id has no room for a second. A plan could withdraw the ledger's consent to a partner that it gives up, so that nothing opens until the operator allows it again. That would also close the partitions that it knows, so it wasn't built.

## Changes of suppliers

Late evidence of a finish released the old legs of a change that had been repeated since, and refused. The traveler then had neither. Each step of a change now counts as a use of the old booking.

The first run of `record/changes` with a recovery found that feeds lacked the steps of every restored change whose old booking had ended since. A list restores a booking with its end before the keys that refer to it, and an intent was opened only on a booking that stood. It is now opened on one that has ended too, as it stays open there on a live chain.
