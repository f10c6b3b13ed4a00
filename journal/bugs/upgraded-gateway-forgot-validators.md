# An upgraded gateway forgot its validators

**Found** on 2027-01-07 by a model that tested backups and upgrades and wrote none of the code.

**How it showed.** A ledger had replaced all the validators of its genesis under 0.1.0. After the upgrade, its gateway knew only those, and never became ready.

**Cause.** A gateway empties the folders of 0.1.0, which hold everybody's bookings. That release kept its handovers only there.

**Fix.** Before a folder is emptied, the handovers in its log are verified and put in the archive. It costs one more read of that log.

**Test.** `a_gateway_keeps_the_handovers_of_a_log_that_it_empties` in `node/tests/directories.rs`.
