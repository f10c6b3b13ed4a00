# A night in another hotel and month met a minimum stay

**Cause.** `min_pools` counted an option's pools, and a pool is only a name.

**Fix.** The manual already asks that a night's name end with its date. For such a pool the new rule `min_nights` counts only the unbroken run of days around it, among names that differ in nothing else.
That follows from the request alone, so every partition and gateway judges it alike.

**What was not chosen.**
- Neighbours in the order of names: partitions know different pools, a night that isn't stocked leaves no gap, and one hotel's last night adjoins the next one's first.
- Counting only pools that have the rule: it is mostly set on Saturdays alone.
- A date anywhere in the name: the sections of one train have the same date, and could never be sold.
- Giving `min_pools` itself that meaning, which was tried first. At the upgrade it would have stopped the sale of weeks that are named by their first day, of a train's sections with one date, and of return trips, all of which the manual of 0.3.0 allows. Names can't tell those from a cheat: two weeks look like two Saturdays, and two sections like two rooms for one night.

**Cost.** A minimum stay that was set as `min_pools` stays open to this until its operator sets `min_nights`. A stay that changes its kind of room counts as two.

**Test.** `only_the_adjoining_nights_of_one_room_make_a_minimum_stay` and the next in `inventory/tests/inventory/suppliers.rs`.
