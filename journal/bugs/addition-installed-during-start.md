# A process missed an addition that was installed while it started

**Found** on 2027-01-08, when a test failed in CI, and then in 2 of 30 repeats.

**How it showed.** A gateway never followed the new partition, although the directory beside its genesis had it.

**Cause.** The API and the node each read the directory at the start. If only the node saw the addition, the watcher took it for done, since it compared the file with the node's network alone.

**Fix.** The directory is read once, and the node is given that network. A first fix only had the watcher go by the smaller of the two, which left the node running partitions that the API had no route to.

**Cost.** None.

**Test.** `an_addition_that_is_installed_while_a_gateway_starts_is_taken_on` in `crates/chimera/tests/service/late_directory.rs` holds the start up with a named pipe.
