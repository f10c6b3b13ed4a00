# Sales of capped pools used up an account's pulls

- **Found by** a tester (a model), with `capped-sales-use-up-pulls`. After 262,144 pool-nights in a minute, all of the account's bookings that pull were `pending` until the minute ended.
- **Cause.** Each pool of a granted pull of quota was charged for the whole minute, like a unit that went home unbooked.
- **Fix.** Under rules 5 it takes the 12 s deposit that every pulled unit takes, and no more. Quota is the account's own, so there is nothing to hoard.
- **Not chosen.** Charging one unit for each pull keeps the old bound on keys, but brings the bug back at 4,400 bookings a second.
- **Test.** `an_account_pays_nothing_for_the_parts_of_its_cap_that_it_pulls`, which also pins rules 4.
- **Cost.** An account that pulls quota to and fro can make a side keep the keys of 20,000 pulls a second for two minutes, about 300 MB by its count. That was 67 MB, unless it booked the units.
