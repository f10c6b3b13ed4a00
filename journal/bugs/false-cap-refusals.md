# An account was refused as `max_per_account` within its cap

**Found** on 2027-01-07 by models that tested the inventory, and had written none of the code.

**How it showed.** An account that cancelled and booked again on an idle network was usually refused, with nothing held. A rival's cancels did it too.
So did options that named more than 248 capped pools, and an agency that the airline had not admitted got half of a hotel's cap.

**Cause.** A refusal meant that no partition had given quota, which is not the same as the cap being reached. Quota is also missing while a release
is unsettled, while it is on its way, and where nobody can ask for it. Every account was charged for every account's unsettled releases.

**Fix.** Under rules 3 a refusal rests on units. The answer to a pull of quota counts the account's units in that partition, the gateway sends the counts
with the booking, and the block adds its own. Every other lack of quota puts the booking off. Three things then had to make quota reachable:

- The gateway asks only for the pools that the search chooses, which are 248 at most.
- A release counts only against the account whose unit it was. The owners say that, unless another has booked the unit since, so the book notes those *cessions* until they are settled.
- The base chain recalls an account's quota from partitions that don't know it. A sealed account goes by the id of its seals. The recall is a grant of
  nothing, which older rules can read and ignore, since a base chain can't tell which rules a shared partition has.

**What was not chosen.** Proving that no quota is left anywhere needs a consistent cut over quota in motion, which the old second's wait only imitated.
Giving no partition a first quota would have cost every account's first booking of each pool a pull, and left the charges for older bookings stranded.

**Cost.** A booking's advice has a new part, and a snapshot has the cessions. A shared partition's validators learn for which pools an account that is sealed there asks for quota.
Until every partition has rules 3, the old verdict remains, but is not given while a source is silent or has unsettled releases of the pool.

**Tests.** `inventory/tests/inventory/capping.rs`, and `an_account_that_has_cancelled_can_use_its_cap_again_at_once_anywhere` in `gateway/tests/api/capped_pulls.rs`.
