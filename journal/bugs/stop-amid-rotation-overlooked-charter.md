# `status --stop` overlooked a charter amid a rotation

A tester (a model) rotated a validator's key in one of its two ledgers, and asked a command that lacked the other's charter. It agreed, although that ledger had no quorum without the validator.

The validator names the ledgers of its key and those of its config. Only the first list counted the ones that the command didn't know. Both now go through one type. It costs nothing. `so_it_does_at_its_new_process_while_that_ledger_has_yet_to_switch_keys` shows it.
