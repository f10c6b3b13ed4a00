# An amendment hung after the account's removal

- **Found by** a tester (a model), with `amend-hangs-after-account-is-removed`.
- **Cause.** An operator's pull left out sources that turn the account away.
- **Fix.** That filter is for accounts alone.
- **Test.** `an_amendment_pulls_from_a_partition_that_has_turned_the_account_away`. Its first version waited in vain for a read to be `unauthorized`. That gateway also has the operators' keys, so it is not shut out. It answers from its copy for as long as that is complete, and is `unauthorized` from the first change that it isn't shown, so nothing stale is read.
- **Cost.** None known.
