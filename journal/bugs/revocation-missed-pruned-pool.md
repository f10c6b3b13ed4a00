# A revocation missed the bundles on a pruned pool

A tester (a model) retired a pool whose bundle had a train that stayed on sale. Weeks later `revoke --prefix` exited with 0, and the bundle stood. The base chain prunes by its own records alone, and forgets the pool's holders.

Keeping the pool until every holder has let go would need new messages, and wouldn't help where it is pruned already. So a revocation of a tombstone now goes to all of the ledger's partitions, and the command also looks for its pattern in them.

An existing test then failed: a revocation's key went with its pool, so its repeat acted again. Those keys now stay for good, at one record each. A key that an earlier release has pruned can't come back, which the known issues say. A pattern costs a search in each partition. Those were `latest` reads at first, and a tester showed that one partition without a quorum then held up the whole revocation. They are now `local`, and brief.

`a_revocation_reaches_a_bundle_on_a_pool_that_the_base_chain_has_pruned` shows it.
