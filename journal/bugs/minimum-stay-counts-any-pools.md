# A night in another hotel and month met a minimum stay

**Cause.** `min_pools` counted an option's pools, and a pool is only a name.

**Fix.** The manual already asks that a night's name end with its date. Under rules 4 such a pool counts only the unbroken run of days around it, among names that differ in nothing else.
That follows from the request alone, so every partition and gateway judges it alike. Other pools count as before, so a train's sections and a court's hours keep their rules.

**What was not chosen.**
- Neighbours in the order of names: partitions know different pools, a night that isn't stocked leaves no gap, and one hotel's last night adjoins the next one's first.
- Counting only pools that have the rule: it is mostly set on Saturdays alone.
- A date anywhere in the name: the sections of one train have the same date, and could never be sold.
- A second rule for nights: every minimum stay that is already set would stay open to this.

**Cost.** Pools of whole weeks that are named by their first day can't meet a `min_pools` above 1. They need names such as `Chalet/2027-W27`. A stay that changes its kind of room counts as two.

**Test.** `only_the_adjoining_nights_of_one_room_make_a_minimum_stay` in `inventory/tests/inventory/suppliers.rs`.
