# A folder's lock could outlast its owner

**Found** on 2027-01-08 by CI, on a busy machine.

**How it showed.** `node/tests/directories.rs` failed in 9 of 300 runs, mostly with "another process is using it" just after a stop.

**Cause.** A lock ended only when its descriptor was closed. A child that another test's thread was starting had a copy until its `exec`.

**Fix.** The lock is given up before the descriptor is closed. Then 3 of 373 runs still failed, since the child has the sockets too, so that suite now starts none.

**Cost.** None.

**Tests.** `a_lock_ends_although_a_copy_of_its_descriptor_is_open`.
