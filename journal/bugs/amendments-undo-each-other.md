# Two amendments undid each other

A tester (a model) ran two `amend` commands at once, each for one night of the same stays. Both exited with 0, and one night was back in its old pool.

An amendment names all of the new leg, and the command filled in the other nights from its list. Nothing tied the operation to that list.

`amend` now has `from`, which is a digest on the wire, and the block refuses it as `unknown_leg` if the leg has anything else. The command always gives it for a move. We thought of deriving the key from the listed units instead. That needs no new rule, but a refusal would use up the key, and amendments through the API would pass it by.

It costs 32 bytes in such an operation, and a rule of version 5. `a_planned_move_does_not_undo_one_that_came_between` shows it.
