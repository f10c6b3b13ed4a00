# Sales of shared pools ended after ten minutes of an outage

**Found by** a tester (a model), with `sales-in-outage-end-in-false-sold-out`.

**How it showed.** With rail dark, hotel sold rooms on its base chain, each pulled from `hotel+rail`. After 50,000 pulls' blocks nothing more was
sold. The false `sold_out` that came then is in `false-final-refusals.md`. The ledger also answered no repeated key there, and let no wiped
validator vote.

**Cause.** Each pull takes a solo block, and solo blocks are charged to a quota until the merge. So the rate of sales decided how long an outage could last.

| Option | Against |
|---|---|
| Snapshots of a solo chain | The partner must execute that chain to merge. A snapshot on one ledger's word would let it make up its side, with the units of others' bundles. |
| Call pulls essential, or refund them | Accounts would then use up what is kept for moves, or all memory: 5 KB a unit. |
| A quota that grows with time | It gives up the bound on what a partner can make others hold. |
| A solo pull takes the whole pool | A pool is a night or a train, so there are more pools than blocks. |
| Send all shared units home at the first solo pull | After a cut of two seconds, every bundle would need a pull. |
| Send them home once a quarter of the quota is used | It needs an estimate of the quota on which replicas agree. |

**Fix.** The last, under rules 3 (`policy/outage.rs`, `local/homing.rs`). No bundle can use those units during the outage, and `shared` already
lets them be anywhere. One pass takes about 3,600 pools a block, and waits for the base chain's acknowledgements. Pools whose units lapse, arrive or are
reopened later go with that block, and a verdict begins the pass again. From then on a sale takes no solo block at all. From three eighths of the quota
leaders order no pulls, so an account can't get the ledger restricted by pulling in vain.

**Cost.** After such an outage the partition has no free shared units. Bundles pull them back, at up to 262,144 a minute for each account, unless the
operator moves them.

**What is left.** The quota itself stays, since it is what lets a partner merge. Only the ledger's own doing reaches it now: `growing-limits.md` says when.
An account's share of a `max_per_account` doesn't go home. Once pulls have ended, a booking that needs that share, or that partition's count for a refusal,
is `pending` until the merge.

**Tests.** `a_long_outage_brings_every_shared_pool_home_in_a_few_blocks_and_a_short_one_none`,
`units_go_home_as_they_come_free_but_none_that_a_merge_could_give_back` and `no_account_can_use_up_the_quota_with_pulls_in_vain`, in
`inventory/tests/inventory/room.rs`. All fail under rules 2. The simulator has new seeds with a quota of 128 KiB. The first 300 passed, and 157 of them sent units home.
