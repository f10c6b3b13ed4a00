# A gateway that was given no operator's share never caught up

**Found by** the simulator, in one of 1,500 seeds, once validators forgot a follower's keys with its connection. One faulty validator could always do it on purpose.

**How it showed.** A validator had missed one of a new gateway's keys, and its guide to the snapshot left that operator's share out. The next block pruned some of the operator's keys. The gateway took every validator's extract of it for a forgery.

**Cause.** A gateway with such a gap starts afresh once it has caught up. But it read the notice of a pruned record that it never had as a new record, which was empty, and so it never got there. By the code, the same happened if the operator had more keys than one block can add.

**Fix.** It skips the keys of an operator whose past it lacks, since it answers nothing from them. Filling the pruned chunks with blanks passed the seed too, but left the second case.

**Cost.** None.

**Test.** `a_gateway_whose_guide_left_out_its_operators_share_follows_on_until_it_can_start_afresh` in `inventory/tests/inventory/privacy.rs`.
