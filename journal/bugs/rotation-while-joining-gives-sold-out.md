# A change of operators' keys made a new partition's free units count as sold

**Found by** a tester (a model), with `rotation-while-joining-gives-sold-out`. The fix of [an earlier bug](new-partition-counts-as-closed.md) had left this case.

**How it showed.** The ferry, with 200,000 pools, was joining ferry+hotel over many blocks when its operator sent `rotate_operator`. About 45 of 120 bookings got a final `sold_out`, although 10,000 shared rooms were free there.

**Cause.** A partition takes the operators' keys for the end of a ledger's accounts. A rotation sent them to every partition at once, so the ferry counted as having joined and denied everybody.

**Fix.** A rotation sends an empty list to a partition that is still being welcomed. The welcome ends with the keys of that moment, as before. Only rules 3 welcome in steps, so older blocks are unaffected.

A recovery is the only other sender of those keys, and it sends the accounts first, so its mark is true. But it can give a partition keys in the middle of a welcome. If a rotation simply left that partition out, the old key would go on signing there until the welcome ended. The empty list takes it away.

**Cost.** A new key signs in that partition only once the ledger has joined it. No format changes, but such a rotation's block has another outcome than in earlier, unreleased builds.

**Tests.** `nor_does_it_if_its_operator_changes_keys_meanwhile` in `crates/inventory/tests/inventory/opening.rs`. Beside it, `a_key_that_a_recovery_has_sent_ahead_ends_with_its_rotation` guards against leaving the partition out.
