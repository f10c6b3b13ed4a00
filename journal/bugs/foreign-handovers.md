# Another network's handovers were trusted

**Found** on 2027-01-07 by a model that tested disks and wrote none of the code.

**How it showed.** A rehearsal's `hotel.handovers` got into a real validator's directory. The validator took that network's validators for its own, and never became ready.

**Cause.** The newest handover on the disk serves as a checkpoint, unverified. Only the log's folder named its owner.

**Fix.** The handovers' folder has an `owner.toml` too. One of 0.2.0 is judged by its ledgers' first handovers, if it has any. My first version refused a sound folder, since in a shared partition
one ledger's first handover may be signed together with a later set of the other. The released fixture caught that. It costs one check of a signature for each ledger, once.

**Test.** `the_handovers_of_another_network_are_refused` in `node/tests/directories.rs`.
