# A held extension at a cap didn't pull its own room

**Found by** a tester (a model), with `cap-refuses-held-extension-without-pull` and `held-extension-with-options-never-pulls`.

**How it showed.** An account at its cap had room 7 for one night, and held an extension. Room 7 of the next night was free on the base chain, and room 3 for both nights at home. The extension was refused for the cap, and with a second option it was `pending` for ever.

**Cause.** Blocks and gateways took only several options for a choice under a cap, though which room a held replacement gets is one too. The plan then left the room open, so that room 3 seemed to serve. It knew nothing of `max_units`.

**Fix.** A block puts such a booking off unless every choice passes a cap. Its gateway plans under the caps and limits, and names the rooms. Its word that no pull helps now covers the room under each limit, so a block with other figures puts the booking off again.
The test for a booking that no units would help also counts what it replaces, so a replacement that must pass `max_units` pulls nothing.

**Cost.** A held replacement of shared pools that is rightly refused takes up to two more rounds.

**Tests.** `a_held_extension_at_a_cap_pulls_the_next_night_of_its_own_room` and `a_replacement_that_grows_past_the_accounts_limit_pulls_nothing` in `gateway/tests/api/capped_pulls.rs`.
