# An amendment hung after the account's removal

- **Found by** a tester (a model), with `amend-hangs-after-account-is-removed`.
- **Cause.** An operator's pull left out sources that turn the account away.
- **Fix.** That filter is for accounts alone.
- **Test.** Only the script so far. A test was tried, but its set-up waited in vain for a read of the removed account to be `unauthorized`, which is not explained.
- **Cost.** None known.
