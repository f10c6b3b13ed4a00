# An addition was installed after a ledger had given it up

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** The hotel approved a partition, and then a rival with `--replace`. The ferry completed the first file, and all installed it. The hotel could never stock that partition, nor approve it again.

**Cause.** A certificate verifies offline, so nothing can take it back. The hotel's chain had dropped its channel. It would have taken a new approval, but the command refused a proposal that its directory already had.

**Fix.** The command takes the directory's last addition too, and the partition then opens.

**The second fix.** If the ledger had changed its validators meanwhile, its chain refused that approval, since it no longer had the set that the partition starts with. After a later addition the command refused it too.
Letting an old set be approved would break the rule by which disks are dated, that an addition is first approved in the epoch which it names. So under rules 3 the operation can carry the ledger's own old set. It then only
gives the base chain a closed channel, and its certificate verifies as no approval. The chain needn't check that set, since the channel opens only on the word of the present one.

**Cost.** None.

**Tests.** `a_ledger_can_return_to_an_addition_that_was_installed_after_it_had_given_it_up` in `chimera/tests/service/joining.rs`. The two after it show the second fix.
