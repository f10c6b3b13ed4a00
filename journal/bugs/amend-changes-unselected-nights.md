# `amend` changed nights that weren't selected, and dropped others

A model testing 0.4.0 found both. Moving August's nights gave a guest the lowest free room in her July nights, and another account then booked hers. With three nights named one by one, a stay of three became a stay of one.

The command built one option with a plain `count` over all of the leg's pools, and folded the pools that got the same name. An option asks for the same in each pool, so a leg with unselected pools now asks for its own unit numbers everywhere. A leg that would lose a pool is left. A command whose `--to` is unclear is refused before anything is closed.

Keeping one room in July and taking another in August would need a new wire form of `amend`, which verifiers and recoveries would have to learn. That was not built.

The tests are `a_guest_keeps_her_room_in_the_nights_that_are_not_selected` and `no_stay_loses_a_night_and_an_unclear_command_closes_nothing`. The cost is that more legs are left for the operator: those whose numbers the new pool lacks. Two trains that go to one relief train now take two commands.
