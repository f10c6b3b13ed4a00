# Pulls that had used up their room never got it back

**Found by** a model that compared the promises with those of 0.2.0. [An earlier fix](bookings-lock-operator-out.md) had brought it in.

**How it showed.** In a test with a small bound, the keys of a few hundred pulls took a side to seven eighths of its room. It served no pull again, however much time passed.

**Cause.** A side forgot old pulls only as it served a new one.

**Fix.** Under rules 3 every block forgets them, and a leader orders a pull if only they are in its way.

**Cost.** For up to two minutes such pulls are ordered and have no effect.

**Test.** `pulls_go_on_once_those_that_took_their_room_are_old` in `inventory/tests/inventory/room.rs`.
