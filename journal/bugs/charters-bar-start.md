# A damaged or a rival charter kept a process from starting

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** After a flipped bit in `known-charters`, or its loss, a validator refused its own folders. It also refused to start once a charter had been installed with the number of one that it had from its base chain.

**Cause.** A start took for fatal what a running process lives with: a partition whose charter has yet to come, and a rival.

**Fix.** A folder whose charter is unknown is left alone until the base chain brings that. It is still marked as lost if a journal is, or if the disk is a backup. The test showed that a gateway needs this for a partner's base chain too.

A start and a running process now take installed files by one function, in which what the process knew first stands. A config may still name a ledger that was passed over.

**Cost.** `install` still accepts such a charter, and only the process's log says that it is passed over.

**Test.** `processes_get_lost_charters_back_from_their_base_chains_and_pass_over_an_installed_rival` in `chimera/tests/service/charters.rs`.
