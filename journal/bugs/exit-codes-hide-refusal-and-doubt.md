# Two commands had the wrong exit code

**Found by** a model testing 0.4.0.

**How it showed, and the cause.** `move --all` and `move --back` took every refusal for "nothing was free", and exited with 0 on `not_allowed`. `available` exited with 3 when it couldn't tell.

**Fix.** They and `rebalance` now sort refusals as a move of named pools does. `available` exits with 4 if no option is available and one is `busy`.

**Test.** `a_marketplaces_pool_command_shows_stock_that_it_has_not_used_and_a_barred_move_is_refused`. Only the script covers `available`. The fix cost nothing.
