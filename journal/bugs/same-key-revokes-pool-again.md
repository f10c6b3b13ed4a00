# A key acted twice on a pool that was selected in two ways

A model testing 0.4.0 found it. `chimera revoke --prefix` with a key, and later the same pools by name with that key, ended a booking that had been made in between. `close`, `reopen` and `rules` were alike.

Named pools went in one operation under the bare key, and a pattern's in one each under derived keys. Now every key is derived from the command's and from the pool's name in NFC, and a command whose key is known never joins pools.

A model that tested this fix found that a command of one pool then advised the derived key, with which a repeat acted again. It now names its own.

The tests are `a_key_acts_once_on_a_pool_however_that_is_selected` and `a_command_names_only_the_key_with_which_it_can_be_repeated`. The cost is one operation for each named pool, so such a command isn't atomic, and prints a summary in place of an outcome. A command that 0.4.0 began by name can't be resumed.
