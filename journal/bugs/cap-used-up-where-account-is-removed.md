# A cap that was used up in a closed partition left bookings pending

**Found by** a tester (a model), with `capped-option-hangs-after-removal`.

**How it showed.** An account had all the suites that its cap allowed, in a bundle with rail, and rail removed it. A booking of a suite or else a double then stayed `pending` for ever.

**Cause.** A block passes an option over only on counts of the account's units, and its gateway gets those by pulling. It can't pull where the account has been removed.

**Fix.** Such a partition answers a recall with its count, and the base chain keeps the latest. The count is dated by the number of transfers that the partition had received. A gateway notes that number in one round, and asks for later counts in the next (`pulls/closed.rs`).
The account can't book there, so all those units were held at the moment of the first round's counts, as [a refusal needs](cap-adds-counts-of-different-times.md).

| Option | Against |
|---|---|
| Use the last count, whatever its age | A hold that has expired since, or a revocation, would lead to a false and final refusal. |
| Recall for every such booking | An account could make blocks without limit in a partition that has removed it. |

Solo blocks [learned to count later](solo-partition-counts-nothing.md).

**Cost.** The answer waits for the next recall, which took 11 s in the script. An account to which any of the ledger's partitions is closed makes one more read of the base chain in each round of quota, and from the second round on one more pull. A count takes 192 bytes.

**Tests.** `units_in_a_partition_that_has_removed_the_account_count_against_its_cap_until_they_are_revoked` in `gateway/tests/api/capped_pulls.rs`, and `a_booking_is_refused_for_a_cap_that_is_used_up_where_the_account_has_been_removed` in `inventory/tests/inventory/capping.rs`.
