# A move could outrun a recovery's closure

**Found by** the model that made recoveries close taken units, by reading its own change. It was shown on the state machine, and not on processes.

**How it showed.** A shared partition closed a booked unit in a recovery. The booking ended, the unit was moved straight to another shared partition, and there it was on sale until the base chain had passed the closure on.

**Cause.** Only each channel is ordered, and the closure took another way than the unit.

**Fix.** The recovering side tells every partition, and each passes the news on when it first hears it. A side can have the unit only after the news, so the news is ahead in each channel that the unit can take.

| Tried on paper | Why not |
|---|---|
| Tell every partition, and pass nothing on | Two moves in a row can still outrun it. |
| Send a pool's closures along with every move | One that crosses a reopening would close the unit again, in everyday use. |
| List the units in every partition's repair | A block holds about 40,000 pools. |

**Cost.** Each closure crosses each of the ledger's channels once. A reopening that is made while the news is on its way can be undone by it, as before, so the manual has the operator wait until nothing is.

**Test.** `no_moves_take_a_unit_ahead_of_the_news_that_a_recovery_has_closed_it` in `inventory/tests/inventory/rewinding.rs`.
