# A repeat that found no gateway exited with 1

A tester (a model) repeated a pending `revoke` with its key while the gateway was down. It exited with 1, and took effect later. Only the first contact and the write itself counted as pending, and not the reads between them.

`of_repeat` now covers every error that may pass. It costs nothing. `a_repeat_is_pending_if_a_read_before_its_write_fails_for_now` shows it.
