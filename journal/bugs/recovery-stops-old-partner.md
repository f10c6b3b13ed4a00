# A recovery stopped all bundles with a partner on 0.2.0

**Found by** a tester (a model), with `recovery-stops-bundles-with-partner-on-old-release`.

**How it showed.** The hotel had consented to rules 3, and the railway still ran 0.2.0. After the hotel's recovery the railway refused a block as malformed, and no bundle committed until it was upgraded.

**Cause.** The news of [a recovery's closures](move-outruns-recoverys-closure.md) is a new kind of item. It went to every partition, also to one under rules 2, whose partner couldn't decode it.

**Fix.** A side doesn't know its peers' rules, but the plan does. The repair names the shared partitions under older rules, and the item carries those names as it is passed on. They get a plain closure from the base chain instead.
Holding the import back until the partner upgrades was rejected, since all later transfers would wait behind it.

**Cost.** A unit that is moved straight into such a partition can be ahead of the base chain's closure. The plan already tells the operator to close the list whenever a chain has rules 2.

**Test.** `a_partition_under_rules_2_hears_of_closures_only_in_items_that_it_knows` in `inventory/tests/inventory/reconciling.rs`.
