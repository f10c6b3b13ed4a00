# A Python client could hang after a fork

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** Workers that were forked while the parent had calls in flight hung, although their bookings committed.

**Cause.** The child got a new thread, but inherited the verifier's locks as another thread held them.

**Fix.** All work on a client's knowledge shares one lock, which a fork takes exclusively first. A fresh verifier for the child would have lost its read tokens and trusted sets. An `AsyncClient` also gets a new inbox in the child.

**Cost.** A fork waits for the checks of signatures that are under way, which take milliseconds, or seconds for a long history.

**Test.** `test_a_fork_inherits_no_lock_of_a_thread_that_is_verifying` in `clients/python/tests/test_client.py`.
