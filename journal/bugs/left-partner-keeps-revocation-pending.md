# A revocation stays `pending` once the partner is dead and left (open)

**Found** by a model, while it built `partners leave`. `left-partner-keeps-revocation-pending` shows it.

**Cause.** Only joint blocks end bookings, and a dead partner makes none. The revocation acts in every other partition, but is answered `committed` only once none of its bookings stands.

No fix was built. These were reasoned through:

| Design | What is wrong |
|---|---|
| A side that has left ends the bookings in solo blocks | A dead partner can't be told from one that is cut off. That one goes on showing the bundle as booked while the hotel sells its room again, which is half a bundle. |
| Answer `committed` once the order is decided | The answer would be false: the bookings stand, with their certificates. |
| A lapse, as for holds | A hold's deadline was agreed in a joint block, so each side knows when the other may act. A confirmed booking has none. |

A sound fix needs such a term in advance: a lease between the two ledgers, after which each reads all their bundles as `pending`. That is a new promise. Until then the `pending` is true, and the operator can see in the feeds that the other partitions' bookings have ended.
