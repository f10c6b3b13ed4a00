# The simulator didn't expect an old disk to be noticed

**Found by** seed 1650010408 at 3d3e9021.

**How it showed.** A validator was rolled back to an old copy of its disk, and started as having lost its votes in an opened partition of three ledgers. The judge, which works out from the log and the last votes exactly when that must happen, expected it to start whole.

**Cause.** The judge was wrong. On the copy the validator served only the first ledger, in epoch 8. It had since left that and joined the other two, and its last votes were in a joint ballot of epochs 12, 7 and 6. The judge knew that those hadn't counted for the first ledger. The replica has none of the three sets, so it can't know that, and the votes could as well have been for the first ledger's epoch 12. To start whole would then be [a wrong answer](last-vote-for-a-left-ledger.md).

**Fix.** The judge now demands a lost log there: when the log lacks a last vote for all of its ballot's ledgers, and that ballot names a set which the disk lacks, of a ledger for which the log passes for whole. It still allows exactly one standing in every case. The seed's run is the same up to that start, and passes.
