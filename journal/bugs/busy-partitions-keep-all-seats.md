# A quiet partition never got a seat

**Found by** a tester (a model), with `busy-partitions-keep-all-seats`. Every quorum needed a slow validator. Six partitions committed everything, and the seventh's one booking was `overloaded` 64 times in 32 s.

**Cause.** While a ledger's batches are slow, a gateway limits how many of its partitions have bookings in flight. One that always has some keeps its seat, and nothing served the others.

| Option | Why not |
|---|---|
| Unseat the oldest | With idle validators that turns away bookings that all commit today. |
| Keep the next free seat for the longest waiter | No seat becomes free, and the waiter may never return. |
| Let a waiter in after some time | Hundreds would come in together, whatever the validators can do. |
| **Turns that finished batches earn** | Chosen. |

**Fix.** A partition that is turned away joins a queue at each full ledger. Every fourth batch that finishes calls the next, whose turn is kept until it asks again, and admits one booking. So a partition of several ledgers can collect its turns one by one, and the load that turns add is a fixed part of what finishes.

The first version let all kept turns be taken at once, and the model's longest wait rose from under 1 s to 1.4 s. So at most eight such bookings are in flight for a ledger, and they count as seats.

**Test.** `partitions_without_a_seat_get_turns_…` in `admission/src/breadth.rs`. The model of an overload there still holds its limits.

**Cost.** Up to a quarter of an overloaded ledger's batches are such single bookings.
