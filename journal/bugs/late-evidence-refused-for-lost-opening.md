# Late evidence was ignored if its partition's opening had been lost too

**Found by** a model that tested recoveries for late evidence, with `late-evidence-refused-for-lost-opening`.

**How it showed.** A bundle opened its partition after the backups, and both ledgers were recovered without evidence. Given the certificate, `recover plan` said that they need no recovery.

**Cause.** If the partition had opened again, its side had no cut, so a block of an earlier epoch counted as kept. If it hadn't, the plan left the side out, since its opening was older than the base chain's epoch.

**Fix.** Every block from before a side's opening counts as lost, and a gateway's log of such blocks is read whole. A side that only evidence shows is opened anew by the present set, which makes it the first case.
A late booking in any partition now makes the plan count on no witness. It had done so only if that partition had witnesses itself, and else the base chain's free units would have shown that the booking had ended.

**Not chosen.** Taking the side in under its old opening would leave it two epochs behind, with signers who may have left. A side whose old chain a validator or an archive still has isn't opened anew, since [the two chains could never merge](without-misses-opened-partition.md).

**Cost.** None.

**Test.** `late_evidence_brings_back_the_bundles_of_partitions_whose_openings_a_recovery_has_lost` in `chimera/tests/service/recovery/sides.rs`.
