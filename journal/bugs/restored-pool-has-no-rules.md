# A restored pool was sold out, and the next recovery lifted its rules

**Seen.** A model testing 0.4.0 found it. A shared pool's only lost bundle had been cancelled. Afterwards every bundle was `sold_out`, and a second recovery erased the pool's cap and closure.

**Cause.** The bundle's record made the pool on its side. Only standing bookings told the base chain of a pool, so that side never heard its rules, and later passed for the latest word.

**Fix.** The base chain's list names every such pool. A recovered side's blank policy no longer counts if the base chain has never told it of the pool. A side that 0.4.0 has left so stays sold out until a unit is moved there.

**Test.** `a_side_is_told_the_rules_of_a_pool_that_only_an_ended_booking_has_brought_back`, and the test after it.

**Cost.** None.
