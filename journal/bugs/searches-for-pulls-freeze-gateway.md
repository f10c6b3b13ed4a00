# Costly searches for pulls stopped a gateway's partition

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** After 200 group bookings of shared pools, each with 4,096 combinations, 2 to 6 of 20 plain bookings committed at that gateway, and half of its `local` reads were `behind`.

**Cause.** One search has a budget, and a block meters their sum, but a gateway didn't. It advanced every task that was due before it looked at anything else.

**Fix.** Tasks that are due wait on an agenda, of which the thread does 5 ms at a time. Those that need no search go first, and then those with the fewest rounds. Ordering them by the time that they had taken failed: a plain booking waited for the first search of all that had come before it. Putting last all that had two legs on one ledger failed too: a tester's stays in two rooms starved. So only legs with a common pool count.

**Cost.** While such bookings wait they still keep one core busy, and a new booking with competing legs can wait for their first rounds.

**Tests.** `bookings_that_use_up_the_search_for_their_pulls_keep_no_others_waiting` got no answer in two minutes without the fix.
