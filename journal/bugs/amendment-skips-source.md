# An amendment hung after the account's removal

- **Found by** a tester (a model), with `amend-hangs-after-account-is-removed`.
- **Cause.** An operator's pull left out sources that turn the account away.
- **Fix.** That filter is for accounts alone.
- **Test.** `crates/chimera/tests/openings/outcomes.rs`.
- **Cost.** None known.
