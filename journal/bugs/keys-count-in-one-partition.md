# A key counts only in its partition

**Found** on 2027-01-07 by a model that listed what the documents promise.

**How it shows.** The same key with other ledgers books again. A cancel that names the wrong partition commits as `preempted`, while the booking stands.

**Cause.** Each partition orders and remembers its own keys.

**Why it can't be fixed.** To refuse a key that another partition has used, a booking on the hotel's base chain would have to hear from every partition, also from those of other ledgers. While one of those is dark,
a booking with that key may be decided there or not. So the hotel would either stop selling, which breaks P5, or guess. Gateways can't keep the list either, since an account has several, and they share nothing but the partitions.

A gateway could turn a cancel away if it sees that key standing elsewhere. But 0.2.0 documents keys as unique only in a partition, so a program may use one order number for a room and for a seat. A cancel of its pending seat must
then preempt it, and the gateway can't tell that from a slip.

**What is done.** Each certificate names its partition, so the answer is true of what was asked. `chimera cancel` looks in the other partitions and exits with 3 if the booking stands there. The console locks the legs of an undecided booking.

**Since then** such a cancel is refused; see [cancel-in-wrong-partition.md](cancel-in-wrong-partition.md). The same key with other ledgers still books again.
