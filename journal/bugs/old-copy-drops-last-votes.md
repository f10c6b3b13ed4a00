# A copy from before the upgrade made a validator drop its last votes

**Found** on real processes on 2027-01-08, by a model that tried to break [a fix](second-upgrade-stops-ledger.md) of the same day, and had written none of the code. It was never released.

**How it showed.** Three of four validators started on copies from before the upgrade. They dropped their last votes, and a room was sold twice.

**Cause.** That fix took any log beyond those which the upgrade had found as proof that an older release had run since. But the upgraded disk need not be the key's furthest: it may lack a partition, or be an old copy itself.

**Fix.** A second attempt measured against the key's first vote after the upgrade. A tester then sold a room twice with copies on which 0.2.0 had been tried for seconds. So the program again never drops its last votes.

**Cost.** The operator must remove them when going back.

**Test.** `so_is_one_that_is_later_than_the_disk_which_was_upgraded` in `chimera/tests/service/first_start.rs`.
