# A Python process that was forked during a look-up never resolved a name

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** About 1 of 4,000 workers, forked while eight threads made new clients, could reach no gateway by its name.

**Cause.** A fork waited for the clients' own locks. But `getaddrinfo` ran on other threads, and the child inherited a lock of glibc's.

**Fix.** Look-ups share a lock, which a fork takes too. Each runs on a thread that ends under that lock, since glibc frees a thread's resolver when it ends.
That second race was found by reading glibc, and no test shows it. With both closed, the tester's script had no stuck worker in 33,840 forks.

**Cost.** A fork waits for look-ups that have begun, for as long as a name server takes. The program's own look-ups aren't covered.

**Tests.** `no_name_is_looked_up_during_a_pause`.
