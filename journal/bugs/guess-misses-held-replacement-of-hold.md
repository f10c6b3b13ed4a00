# A plan didn't find the operation of a hold that replaced a hold

**Found by** a model that tested recoveries with random stories.

**How it showed.** A hold of an hour was replaced by another, which was paid. From bare certificates both came back, and the replacement lost its `on_revoke`.

**Cause.** A replacement expires no later than its original, and the search tried only the length that the certificate shows.

**Fix.** An equal expiry is now a clue to the original. The search tries the original's own length early, and all longer whole seconds in a last round, so that those starve no other guess. The plan also says how many operations it couldn't find.

**What stays.** The clue is missing if a lost extension had given the original its expiry. Thousands of certificates that can't be solved still use up the search's budget.

**Tests.** The last two in `inventory/tests/inventory/guessing.rs`.
