# `amend --to` a retired pool only closed the old units

A tester (a model) moved guests to a pool that was retired. The command closed their rooms, and every amendment was then refused. Its check took a retired pool for a known one.

It now refuses before it closes anything if all new pools are retired. Some may be, since a pattern also matches past nights. It costs one more search. `no_stay_loses_a_night_and_an_unclear_command_closes_nothing` shows it.
