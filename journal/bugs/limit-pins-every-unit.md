# One ledger's limit made a held replacement keep all of its units

**Found by** a tester (a model), with `limit-freezes-other-ledgers-leg`. [An earlier fix](held-replacement-refused-at-cap.md) had brought it in.

**How it showed.** An account at the hotel's `max_units` held a change to another seat of rail, and was refused as `account_limit`. A change to any seat got the old one, though a lower one was free.

**Cause.** The search knew only caps of single pools. So a limit on a whole ledger was turned into caps that pinned every old unit, on every ledger.

**Fix.** The search knows each ledger's room (`joint/search.rs`). It first counts the units that the chosen options must add, and the rest of the room goes to the lowest units. All legs of a limited ledger that need the same units in several pools are matched together.

**What was not chosen.** Dividing the room among the pools beforehand is wrong whenever another option, or another room for the whole stay, needs another division.

**The checker.** It had excused every kept unit once the ledger had sent any limit, and it wrongly rejected the added nights of a kept room. It now needs a limit of that account that may have been in force, and with `--scope all` one that left no room.

**Cost.** Such a search with `same_units` has the work limit of one beyond 4,096 combinations. One party of 16 for 31 nights stays within it.

**Tests.** The last three in `inventory/tests/inventory/competing.rs`, of which one compares with brute force, and two on held replacements in `check/tests/violations/policies.rs`.
