# The steps for going back omitted later validators

**Found** on 2027-01-08 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** After every copy was restored, a validator that had joined since started on its own disk. All the others then reported lost votes, and the ledger had no quorum.

**Cause.** It showed them a later set, so they rightly took their disks for old. The manual didn't mention such processes.

**Fix.** The manual says to stop and empty them first. The program is unchanged, since no disk can tell going back from a rollback.

**Cost.** None.

**Tests.** None in the suite. In the tester's script, bookings commit if the newcomer stays off or starts empty.
