# The simulator didn't expect an old disk to be noticed (open)

**Found by** seed 1650010408 at 3d3e9021. It fails on e8b75ed9 too.

**How it showed.** A validator was rolled back to an old copy of its disk, and started as having lost its votes in an opened partition of three ledgers. The judge, which works out from the log and the last votes exactly when that must happen, expected it to start whole.

**What is known.** The disk was old, so the validator's verdict is true, and is the safe one. On that copy it was a member of only one of the three ledgers. Likely the judge excuses last votes for the other two, and the replica doesn't. That wasn't confirmed, and neither was changed.

**Test.** That seed.
