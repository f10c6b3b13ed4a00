# Two lost ledgers kept their shared partition up to different blocks

Each ledger's plan was given its own archive and every gateway's disk. The railway's archive had four blocks more than the hotel's. The hotel listed their three bundles, and the railway listed
none, since it had kept them. The merge voided those blocks, only one list had the bundles, and a seat was sold again. Nothing warned of it.

Without witnesses, a plan now treats every joint block that isn't settled as both kept and lost. It lists the proven bookings and their changes in both forms, and the joint block that carries
the lists out takes whichever fits the book. Cutting the plan at the partner's recovery would not do, since the ledger with more blocks may recover first.

If the further blocks were settled, the second plan was refused, after it had put them on the planner's disk. An archive's blocks that a known handover has dropped are now left out.

A plan also couldn't pass a joint handover when both ledgers had lost it. The first took `--without` and the second `--give-up-missing`, each with a warning that they might never merge.
A leap now counts a partner's joint handover too, and heeds only partners that have witnesses.
