# Sales of capped pools used up a solo ledger's quota

**Found by** a model that compared the promises with those of 0.2.0. A test of the state machine has confirmed it.

**How it showed.** Each time an account ran short of its part of a cap on the base chain, the solo partition made a block, without end. That would restrict the ledger, and then take the room that is kept for bringing units home.

**Cause.** Pulls end at three eighths of the quota, but [recalls](cap-out-of-reach-after-removal.md) come as imports, which count as essential. Their only limit was one in 10 s for each account and pool.

**Fix.** From seven sixteenths on, the side answers a recall or a grant by asking for quiet for a tenth of the outage's length. The first joint block takes that back. The unused parts of caps have gone home by then.

| Way | Against |
|---|---|
| Let such imports wait | A suspension or a change of keys would wait behind them. |
| Space them out | It only divides the rate. |
| Quiet until further notice | A recovery could lose the notice, and no recall would ever go there again. |

**What is left.** An account that signs its own pulls could still send units *to* a solo partition, which was [fixed later](pulls-into-solo-partition-use-up-quota.md).

**Cost.** From then on the partition seldom counts an account's units.

**Test.** `no_account_can_use_up_the_quota_with_recalls` in `inventory/tests/inventory/room.rs`.
