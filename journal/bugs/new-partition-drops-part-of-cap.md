# A cap that was set while a partition was being added lost a part

**Found by** a tester (a model), with `cap-set-while-partition-opens-loses-a-part`.

**How it showed.** An account that held nothing could book 4 units under a cap of 6. More stayed `pending`.

**Cause.** A new partition is told the pools' rules in steps. A round that ended just after its channel opened gave it a part of a cap that it had not heard of, and it dropped that.

**Fix.** The pool's rules go ahead of any news of its cap, as they go ahead of its units.

**Cost.** None.

**Test.** `a_new_partition_keeps_its_part_of_a_cap_that_is_divided_before_it_is_told_of_the_pool` in `inventory/tests/inventory/opening.rs`.
