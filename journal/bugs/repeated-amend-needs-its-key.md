# A repeated `amend` marked and waived again

A tester (a model) found that the earlier fix of repeats went only by the list. A mark that had been lifted since was set again, and a leg that a replacement had kept was waived again. Either ended a held replacement.

The command advised a new key, because a key keeps its refusal. It now prints its key and advises that one. A leg whose refusal is older than the run is tried under the next numbered key, so served legs are never sent anew.

It costs a read for each partition, and one more request for each earlier refusal of a leg. The tests are `a_repeat_with_its_key_tries_the_refused_legs_and_leaves_a_mark_that_was_lifted_since` and `a_repeat_does_not_waive_again_what_a_replacement_has_kept`.

A second tester then showed that the repeat also changed bookings that were made after the first run. A mark in each partition would give exact heights, but it would have to be sent to partitions that are dark or unused. So each run sends one amendment of no booking to the base chain, whose first refusal dates the first run. The list says since when a booking has had its units, and later ones are left and named. Two chains' clocks can differ a little, so a booking that was made within that difference can fall on either side in a repeat. `a_repeat_leaves_the_bookings_that_came_after_the_first_run` shows it.

That also covers a kept leg, whose booking is later. We had first called a leg with no deadline waived while its booking had a held replacement. A third tester showed that this skipped first waivers, since an operator's gateway is told no deadlines, so it is gone. The same tester put a served leg back in another room, and the repeat moved it again. So the list dates a leg's latest gain of such units, and not its first.
