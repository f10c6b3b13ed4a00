# An account's own pulls used up a solo ledger's quota

**Found by** a model, while fixing [a similar bug](recalls-use-up-solo-quota.md). A test of the state machine has confirmed it.

**How it showed.** An account signed pulls of units into a solo partition, which no gateway does. Each arrival took a solo block there, until the ledger was restricted.

**Cause.** A source can't see that its destination is solo, and the destination can't let an import wait, since a suspension would wait behind it.

**Fix.** From a quarter of the quota on, a side answers pulled units by asking their source for no more. The source puts such pulls off until the first joint block greets it.
A recovery may drop that greeting, so it forgets the wish, and a side that is still solo repeats it.

| Way | Against |
|---|---|
| A new kind of item | The source may be under rules 2, with a partner's validators that can't decode it. So the wish is a consent to rules 1, which they ignore from a shared partition. |
| A wish that runs out, like that for recalls | Each gap between two lets in a burst of any size. |

**What is left.** A source that is still under rules 2 doesn't heed the wish.

**Cost.** After such an outage, pulls from that source wait one more transfer. A side's snapshot has one more list under rules 3, so those of earlier unreleased builds don't open.

**Tests.** `no_account_can_use_up_the_quota_by_pulling_units_into_a_solo_partition` and `a_recovery_forgets_a_wish_for_no_pulls`, in `inventory/tests/inventory/room.rs`.
