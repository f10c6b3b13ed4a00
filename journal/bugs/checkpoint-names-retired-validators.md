# A fresh checkpoint named only retired validators

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** A ledger moved to new validators and destroyed the old ones. A new gateway with a checkpoint that was taken afterwards never got ready without seeds.

**Cause.** A checkpoint had the sets of the last snapshot, from which a newcomer executes, and left it to fetch the later handovers. It could ask only the validators that those sets name.

**Fix.** A checkpoint also has every handover since that snapshot.

**Cost.** The file is larger, by up to about eighty handovers for each ledger in each partition. A new process would have fetched those anyway.

**Test.** `a_checkpoint_has_the_handovers_since_the_last_snapshot` in `node/tests/cluster.rs`.
