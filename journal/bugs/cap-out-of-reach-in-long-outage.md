# In a long outage a partition's part of a cap went out of reach

**Found by** the model that sent shared units home, as what its fix had left (`sales-end-in-outage.md`).

**How it showed.** After about 30,000 solo blocks the partition served no more pulls. An account that needed its part of a `max_per_account` there was `pending` until the merge.

**Cause.** Units went home, and quotas didn't.

**Fix.** Under rules 3 the same pass gives back every account's unused quota and charge (`state/yielding.rs`). One item for each pool has the amount for most accounts, and lists the others. A pool goes again when its cap opens, when a hold lapses, and
when its units' owners become known. The base chain now adds what stands under an account's alias before every grant, since that can be negative.

| Option | Against |
|---|---|
| Serve pulls however long the outage lasts | Each takes a solo block, which the partner must hold. |
| Serve them up to 50,000 blocks again | The ledger is restricted there, so any account could bring that about. Nothing is left to pull by then. |
| One `Return` for each account and pool | It is accounts times pools items. |

Such a partition [learned to count later](solo-partition-counts-nothing.md).

**Cost.** After such an outage, each account's first booking of a capped pool in that partition pulls quota.

**Test.** `in_a_long_outage_every_account_can_use_all_of_its_cap_and_no_more_without_a_pull_there` in `inventory/tests/inventory/room.rs`. It replaces a test that was expected to fail, and asked for the first option.
