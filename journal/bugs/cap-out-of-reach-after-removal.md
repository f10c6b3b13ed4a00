# Part of a cap was out of reach once a third ledger had removed the account

**Found** by a model that tested the newest code on real processes and had written none of it.

**How it showed.** The airline removed an account. Under the hotel's cap of 12 it then got 6 rooms, and the seventh stayed `pending`.

**Cause.** The account can't pull in the airline's partitions. The base chain didn't recall their parts, since it assumed that whom the genesis admits is never removed. A recall also brought back only unused quota, and not what a partition was charged for bookings that had ended or were other accounts'.

**Fix.** The base chain recalls from every partition but the one that asks. Each then also gives up the charges that the account doesn't use, as it does for a pull.

**Cost.** An account that runs out of quota causes a recall of that pool in each partition, at most once in 10 s. Its next booking there may have to pull.

**Test.** `an_account_that_a_third_ledger_has_removed_can_use_all_of_its_cap` in `crates/inventory/tests/inventory/capping.rs`.
