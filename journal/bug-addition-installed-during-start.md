# A process missed an addition that was installed while it started

**Found** on 2027-01-08, when a test failed in CI, and then in 2 of 30 repeats.

**How it showed.** A gateway never followed the new partition, although the directory beside its genesis had it.

**Cause.** The API and the node each read the directory at the start. If only the node saw the addition, the watcher took it for done, since it compared the file with the node's network alone.

**Fix.** The watcher goes by the smaller of the two networks.

**Cost.** None.

**Test.** `a_ledger_uses_a_new_partition_and_retires_a_key_while_its_partner_has_not_started_it` in `crates/chimera/tests/service/retiring.rs` shows it, but only by that race.
