# A revocation waited behind one that it didn't need

A tester (a model) revoked two pools in an outage. The second had no booking in the solo partition, and stayed `pending` since the gateway waited for all orders that the side had by then.

It now waits for none if the block that took the revocation added no order. The first version failed an existing test: what a recovery sends again counts as received in a later block than the one that took it. Such blocks wait as before. So does a revocation that shares its block with one that must wait, or whose block lies below the replica's root.

It costs nothing. `a_revocation_that_needs_no_order_does_not_wait_behind_one_that_does` shows it.

**Still open: two in one block.** `nor_does_it_if_both_come_in_one_block` is expected to fail. No fix was built. One base block puts both in one transfer, and a certificate names only the transfer. So each revocation would need a transfer of its own, and extracts and exports the orders that each transfer has added. A gateway could instead judge by the pools, but a read that cites the certificate doesn't know those, and would hang on a `committed` write.
