# An old cancellation ended a new booking

**Found** by a reading of the code ([code-read.md](../code-read.md)), and shown on real processes on 2027-01-07 by models that had written none of it.

**How it showed.** A booking was cancelled, its pool retired, and both keys pruned a week later. The account used the booking's key again,
and got a certificate. Then the old cancellation arrived, from a gateway that had been cut off, or from a validator that had kept the
batch. It ended the new booking, whose room was sold again.

**Cause.** Only its key keeps a write from acting twice, and a signed batch had no time, so it outlived the key.

**The fix.** Under rules 3 an account's batch has a date: the gateway's clock, or the chain's time if that is later. Once a partition has
pruned any of its accounts' records, a batch lapses ten minutes after its date, and one without a date is refused. Until then no key can
have been forgotten, so batches last as before. An operator's batches need none, since its keys are pruned only if they name nothing but retired pools.

| Way | |
|---|---|
| Keep the keys of cancellations for ever | Nothing bounds them. |
| A batch lapses once records from up to a week before its date are pruned | Tried first. A key lasts until its pools are retired, so a repeat that was signed months after the first write would pass. |
| A batch lapses once anything is pruned after its date | A gateway isn't told when that was. It would offer the batch for ever, and blame the leader. |
| Only the chain's time as the date | On a quiet partition every new batch would be too old. |

That left a repeat which is signed less than ten minutes before its key is pruned. So in such a partition a cancellation or a confirmation is also put off if its booking was made after the batch's date.
The gateway signs it anew only for a client that still waits, and such a request overlaps the new booking in time. This needs no state, and starves nothing, since the second date is at least the booking's time.
A repeat that comes between the pruning and the new booking preempts that, as any new cancellation would.

**What it cost.** Seven bytes in a batch, and one more block for a cancellation that races its own booking. A gateway whose clock is over ten minutes behind gets `pending` for the first write on a quiet partition that has pruned.
When a partition that has pruned takes up rules 3, the batches then on their way are answered `pending`, and must be repeated.

**Tests.** `an_old_cancellation_does_not_end_a_new_booking_that_has_its_pruned_key` in `inventory/tests/inventory/pruning.rs`, and the three after it.
