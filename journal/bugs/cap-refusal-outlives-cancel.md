# A booking was refused for a cap that a cancel had just freed

**Found by** a model that reviewed the code. A test of the state machine has confirmed it.

**How it showed.** An account was at its cap, so its gateway pulled no units for a further booking and sent that to be refused. A cancel in the same partition was ordered first. The booking was still refused as `max_per_account`, within the cap.

**Cause.** The gateway said only *that* a cap was in the way. The block checked the rules and the limits behind that word, but not the room under each cap.

**Fix.** The gateway names the room that it assumed for each pool. A block that finds more puts the booking off, and the gateway counts again. A digest, as for the limits, wouldn't do:
counts are lower bounds, so the two often differ harmlessly in the other direction.

**Cost.** About 20 bytes for each such pool, in a booking that is about to be refused.

**Test.** `its_word_that_a_cap_is_in_the_way_holds_only_while_the_account_has_no_more_room` in `inventory/tests/inventory/pulling.rs`.
