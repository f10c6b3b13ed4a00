# An unfinished `amend` exited with 1, unless it was given its key

- **Found by** a tester (a model). A dark partner kept one partition from being listed, after other legs had moved.
- **Cause.** An error that may pass became pending only under `--key`, although a key that the command prints is needed just as much.
- **Fix.** Every run that may write ends as one with a given key does.
- **Test.** `a_run_that_a_dark_partner_leaves_unfinished_is_pending_under_the_key_that_it_has_printed` in `chimera/tests/service/amending.rs`.
- **Cost.** None.
