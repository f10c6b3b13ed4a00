# A permit opened every ledger of its key

**Found by** a tester (a model), with `permit-opens-another-ledger`. One key operated the hotel and the rail. The archive's keeper changed "hotel" to "rail" in the permit's file, and was sent the rail's base chain.

**Cause.** The signature covered only the network and the archive, and validators asked only whether the signer was some operator of the partition.

**Fix.** A permit signs its ledger, and validators check the key against that ledger, at every use. So it also ends in shared partitions once its own ledger has dropped the key.

Refusing all permits of 0.4.0 would have stopped every archive at the upgrade. That release let a ledger's first key sign for no other ledger, so such a permit still counts, for that ledger alone.

**Tests.** Two in `consensus/src/credentials.rs`, and one in `followers.rs`.

**Cost.** A permit of 0.4.0 that a rotated key has signed must be signed again. The message `Permit` has one more field.
