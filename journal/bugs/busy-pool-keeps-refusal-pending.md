# A booking that nothing could serve stayed `pending` beside a busy pool

**Found** by a model, as a cost of [the fix for recalls](recalls-take-too-much-or-nothing.md).

**How it showed.** A booking of 11 rooms of a pool with 10 stayed `pending` while one of them was in doubt in an opened partition that its account had never used. Under a rival's constant bookings and cancellations it took up to 2 s on real processes, until a quiet moment came.

**Cause.** A validator's survey left out a pool that had any unit in doubt, and the gateway needed a quorum to name the very same units. Without that it assumed that the partition might have every unit.

**Fix.** A survey also names such a pool's free and doubtful units together. If no quorum agrees exactly, the gateway takes the union over the quorum that has named the fewest. That holds one correct validator's whole word, so a refusal that it allows is true. Recalls still go by the units that are surely free.

**What is left.** Each word must still account for the units on their way, so a partition that pulls without a pause can delay such a refusal. A faulty validator can name just the wanted units, which leaves the booking `pending` until the pool is quiet, as before. `check` still says `busy` there.

**Cost.** A survey has one more field. Its limit of size [has since gone](recalls-guessed-at-units.md).

**Tests.** `a_booking_that_nothing_can_serve_is_refused_although_a_rivals_units_are_in_doubt` in `chimera/tests/openings/outcomes.rs`, and one in `surveys.rs`. The first passed without the fix at first, since a `latest` read showed the hold as pending before the validators did.
