# A recovery ignored gateways' disks

**Seen.** A model testing 0.4.0 found it. If the kept disk ended with blocks that were later replaced, about 200 of 440 certified bookings were lost. A second recovery likewise ignored a disk from before the first.

**Cause.** A gateway's records give pools by number. Only the last kept block had a numbering, so a chain that parted earlier had none.

**Fix.** Every kept block from the last decided one on has a numbering. Nobody remembers how many pools there were at an earlier recovery's cut, so after one a gateway's papers begin at its last endorsed snapshot, or at the origin. Using today's numbers would have been wrong, since both chains give the next number to different pools.

**Test.** `a_gateways_log_counts_and_refutes_the_kept_blocks_that_it_has_others_for` and `a_gateways_log_from_before_an_earlier_recovery_restores_its_bookings_and_refutes_nothing`.

**Cost.** The plan of a ledger that was recovered before carries up to a snapshot's interval more of each gateway's log. That wasn't measured.
