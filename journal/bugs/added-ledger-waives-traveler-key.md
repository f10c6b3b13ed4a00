# An added ledger let a rotated key pass for an account's first

**Found** on 2027-01-07 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** An account had rotated its key, and a ledger that was added later named the present one. A gateway with that key and no `traveler_key` started. It hashed travelers differently,
so repeating a committed booking there gave `key_reused`.

**Cause.** The guard that demands `traveler_key` took a key that any ledger names for the account's first.

**Fix.** Only the genesis counts for that.

**Cost.** The gateway of an account that only an added ledger names must now set `traveler_key`, if only to the same file.

**Test.** `a_key_that_only_an_added_ledger_names_does_not_pass_for_the_accounts_first` in `crates/gateway/src/shared/authority.rs`.
