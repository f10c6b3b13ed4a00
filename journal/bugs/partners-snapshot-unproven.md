# A ledger that had lost every disk couldn't take its partner's snapshot

A snapshot of a retired set counts only once headers lead from the handover down to it. A validator asked only its own ledger's validators for those. After a snapshot, a change of validators and the
loss of all their disks nobody there had any, so no plan could be made, although the partner had every block. Headers prove themselves, so partners are now asked too.
