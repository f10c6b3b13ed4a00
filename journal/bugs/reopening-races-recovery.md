# Reopenings raced a recovery's closures

**Found by** models, by reading. Tests of the state machine showed each of the four cases.

| How it showed | Cause | Fix |
|---|---|---|
| A pool was reopened right after a recovery, and a unit that this had closed was sold. | The base chain spares only the closures that it has heard of. | It puts reopenings off until it has [all the news](stock-outruns-recount.md). |
| A reopening from before the recovery opened such a unit in a partition that had lost nothing. | Its channel was kept. | A recovery that may have lost blocks drops a channel with a reopening in it, and lists what that had to say. |
| A committed reopening was undone. | Another partition passed the closure on late. | After the base chain's mark, only the base chain's word of closures counts. |
| A closure won over its kept reopening. | A side's closures counted whenever the base chain had forgotten hearing from it. | They count only if the base chain lacks the end of that side's last recovery. |

Having each shared side remember which units a recovery closed was rejected, since that state has no bound that a partner could rely on.

**Cost.** Units on their way in a dropped channel go off sale, and are in the plan's list.

**What can't be told.** Where two sides' last imports overlap in time, neither is surely the later, and the closures of both stay.

**Tests.** Those on reopenings in `inventory/tests/inventory/mending.rs`.
