# An addition was installed after a ledger had given it up

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code. **It is fixed in part.**

**How it showed.** The hotel approved a partition, and then a rival with `--replace`. The ferry completed the first file, and all installed it. The hotel could never stock that partition, nor approve it again.

**Cause.** A certificate verifies offline, so nothing can take it back. The hotel's chain had dropped its channel. It would have taken a new approval, but the command refused a proposal that its directory already had.

**Fix.** The command takes the directory's last addition too, and the partition then opens.

**Still so.** If the ledger has changed its validators meanwhile, its chain refuses that approval, since it no longer has the set that the partition starts with. The ledger's other partitions are not affected.

**Cost.** None.

**Tests.** `a_ledger_can_return_to_an_addition_that_was_installed_after_it_had_given_it_up` in `chimera/tests/service/joining.rs`. The one after it is expected to fail.
