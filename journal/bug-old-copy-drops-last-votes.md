# A copy from before the upgrade made a validator drop its last votes

**Found** on real processes on 2027-01-08, by a model that tried to break [a fix](bug-second-upgrade-stops-ledger.md) of the same day, and had written none of the code. It was never released.

**How it showed.** Three of four validators started on copies from before the upgrade. They dropped their last votes, and a room was sold twice.

**Cause.** That fix took any log beyond those which the upgrade had found as proof that an older release had run since. But the upgraded disk need not be the key's furthest: it may lack a partition, or be an old copy itself.

**Fix.** The measure is now the key's first vote after the upgrade, which comes after it has rejoined, and so is beyond every earlier disk. A partition without such a vote proves nothing, and nor does a log that has lost votes.

**Cost.** A network that goes back must get a little further before its next upgrade.

**Test.** `so_is_one_that_is_later_than_the_disk_which_was_upgraded` in `chimera/tests/service/first_start.rs`.
