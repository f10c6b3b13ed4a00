# A command on pools never used its own key

Testers (models) found two regressions of the keys that follow from each pool. A `revoke` that 0.4.0 had sent under the bare key acted again after the upgrade. And after `close` and `reopen` under one key, `revoke` under it took the first closure for its own, and left the pool on sale.

No read tells whether an operator's key is used. So the command now claims it, with its own operation on a pool that can't exist, which is always refused. If the key is another's, named pools are sent as the one operation that 0.4.0 made, which gets its first answer or `key_reused`. A pattern is refused. The closure before an amendment has keys of its own.

It costs one refused write for each command that has a key. `a_command_repeats_the_one_operation_that_has_its_key` shows it.

A tester then found that a revocation's claim waited for any congested partition, since an absent pool counted as a pruned one, which goes everywhere. Only a tombstone counts now.
