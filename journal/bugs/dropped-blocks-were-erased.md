# A gateway erased the only record of lost bookings

**How it showed.** A gateway returned with 50 bookings that a recovery had dropped. The chain had written two snapshots since, so the gateway installed one, dropped its log, and was ready.

**Cause.** A dropped fork only kept a replica from answering. It went on fetching, and a snapshot asks nothing of the chain that it replaces. In a shared partition a newer quorum of every ledger could overrule its unsettled blocks too. Validators and archives had the same flaw.

**Fix.** A replica whose blocks all of its ledgers have dropped fetches, executes and installs nothing. One ledger's word still isn't enough for a follower, or a faulty partner could stop it.

**Two more ways.** A gateway that started with other keys emptied its folder before it could know of a recovery. It now moves that to `former/`, and removes it once every ledger has confirmed a chain that has never lost a block.
And a follower went on where only one ledger had dropped its blocks. It must, so it first copies its folder there. Refusing to start, or stopping, would have made a routine rotation of keys or a faulty partner an outage.
Starting afresh in place of the copy would have let that partner repeat it.

**Tests.** `crates/chimera/tests/service/recovery/former.rs`, and `a_disk_with_dropped_blocks_keeps_them_however_far_the_chain_has_gone_on` in `crates/consensus/tests/scenarios/recoveries.rs`.
