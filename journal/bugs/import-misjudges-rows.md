# An import misjudged rows

**Found by** a model testing 0.4.0, and the last two by a model testing the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Units that were being pulled were called withdrawn. | After one calm status only a feed could excuse missing units, and pulls are in none. | The status counts transfers. A shared pool's units are gone only if a look between two equal counts misses them. |
| A retired pool's row passed, or got useless advice. | Rows with rules were judged by their units alone. | Retired pools are set aside first. |
| `14:00-18:00` was read as a time at the offset -18:00. | The time library takes offsets of up to 26 hours. | One parser for files and flags takes -12:00 to +14:00. That left `09:00-11:00` and `22:00-06:00`, so two times of one shape after a space are refused too. After a `T` they are the standard form of a time in the west, such as `T00:00-05:00`, which nothing can tell from a span. |
| A row stayed `not_allowed` after the partner was allowed. | Its key is a digest of its contents, and a refusal is final. | A repeated refusal is sent again under a new key. |
| A row that was refused as `not_allowed` had replaced its pool's rules. | Only its units were judged before the rules were sent. | The operator's status names the ledgers that aren't allowed, and such rows fail first. So do those of a new partition, once the status lists as many as the ledger may open. |

**Tests.** `a_row_is_judged_by_its_pool_and_partner_as_they_are_now`, some rows in `tests/tables.rs`, and the test in `commands/stock.rs`. No test opens 4,096 partitions for an import. Only the script covers the race with pulls.

**Cost.** While transfers never pause, a shared pool's row that really lacks units is called pending.
