# An admitted account can probe a ledger's partners (open)

**Found** in the manual's own list. A changed gateway can declare ledgers that don't admit its account, or name them in an opening, and learns which the ledger allows and has opened.

**Cause.** A base chain takes a declaration on the account's word.

No fix was built. A base chain would need a proof that the other ledger admits the account. That is a certificate of another ledger's set, which execution may not check against the process's own lineages, so voters would have to, as they do for imports. But a validator follows only the lineages of the ledgers that its own allows, so whether such a proof is accepted would itself tell. Giving one answer for "not allowed" and "not proven" hides that from an account that the partner doesn't admit, and is the way to try. It changes the first booking of every combination.
