# In an outage a gateway showed an account's old limit and suspension

**Found by** a model that listed the promises, and had written none of the code.

**How it showed.** With rail dark, the hotel suspended an account, and the answer was `committed`. A gateway's `local` `read_account` in their shared partition showed it as not suspended until the merge, and a `latest` one failed.

**Cause.** Only joint blocks had a part for each account, and a mirror kept what those said with the book.

**Fix.** Under rules 3 a solo block that changes a limit or a suspension says so in its public part, and has a part for every account, so a gateway misses one that is left out. A mirror keeps limits and suspensions with the
ledger's side, so they show as soon as that ledger has decided their block.

**What was not chosen.** Parts in every solo block that hears from the base chain would need no flag, but take about a megabyte a block with 4,096 accounts.

**Cost.** Every gateway can tell that such a block has changed some account. A mirror keeps each of its accounts' limits twice.

**Tests.** `a_solo_block_tells_an_account_and_its_operator_of_a_new_limit_and_nobody_else` in `inventory/tests/inventory/privacy.rs`. `a_latest_read_with_overlap_lacks_nothing_of_a_ledgers_own_business` in `gateway/tests/api/outages.rs`
expected the failure, and now expects the suspension.
