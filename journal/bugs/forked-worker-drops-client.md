# A forked Python process crashed when it dropped an inherited client

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** 10 of 10 workers died of SIGSEGV as they replaced the parent's `Client` with their own.

**Cause.** Dropping a session detaches its thread. After a fork that thread doesn't exist, and glibc may have unmapped its stack, which holds its handle.

**Fix.** A session that another process made is leaked, with its connections.

**Cost.** A child keeps that memory and those descriptors until it ends.

**Tests.** `test_a_forked_process_can_drop_the_client_that_it_inherited`.
