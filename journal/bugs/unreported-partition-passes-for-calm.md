# A partition that didn't report passed for joint and calm

**Found by** a model that tested the real programs. The model that fixed it found the other readers.

**How it showed.** While the status [omitted a solo partition](status-omits-partition-amid-changes.md), `rebalance` moved rooms into it. A thread that is busy for 3 s causes the same omission.

**Cause.** Readers looked for bad news in the status, and took its absence for good news. Only a warning's words told a busy partition from one that the node doesn't follow.

**Fix.** The status names such partitions in `unreported`, and then calls no validator `safe_to_stop`.

- `rebalance` moves units only to a partition that the status shows as joint. It doesn't empty one merely for failing to report.
- `stock import` calls units gone only after a status with all of the ledger's partitions.
- `status` says that the moves and handovers are unknown. `/metrics` omits their counts, and shows the partition as not ready.
- `validators history`, a proposal of an addition, and the check that a command knows every partition ask again until their timeout.
- The console searches the partition for a key all the same, and doesn't say that the gateway doesn't follow it.

`ready` stays false in such a status, even while `/readyz` passes, since it is all that warns a reader which doesn't know the new field.

**Cost.** Those commands wait for a busy partition. A gateway of 0.2.0 lacks the field, so only `rebalance` and `stock import` notice its omissions.

**Tests.** `crates/chimera/tests/service/unreported.rs`, and "a partition that is too busy to report is still searched for a key" in `crates/gateway/console/tests/page.test.js`. They alter the status on its way, so none makes a thread busy.
