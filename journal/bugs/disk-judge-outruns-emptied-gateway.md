# The simulator judged a gateway's disk amid its download

**Found** on 2027-01-08 by a sweep of 1,200 fresh seeds.

**How it showed.** Seed 130000367 failed, since a gateway's disk gave height 0 of 68.

**Cause.** The last scrub had found damage, so the gateway had emptied that partition. It then had nothing to repair, and was judged four seconds later, while it still fetched the state from validators of which two were faulty.

**Fix.** The judge waits for a gateway that has restarted during the scrubs, with the patience of every other goal. In that seed it catches up ten seconds after its restart. All other disks are judged before that wait.

**Cost.** None.

**Tests.** That seed, which fails without the change. No test in the suite shows it.
