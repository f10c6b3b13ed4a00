# The manual's way on from a damaged backup didn't work

**Found** on 2027-01-08 by a model that tested recoveries, and had written none of the code.

**How it showed.** After a plan was refused for a damaged backup, restoring a whole one left it refused.

**Cause.** By inference, the other validators had learnt of the damaged backup's decisions, and told of them again.

**Fix.** The manual says to stop and empty those too, which worked for the finder.

**Cost.** None.

**Tests.** None. [A missing block](plan-needs-block-that-nobody-has.md) brings the same refusal.
