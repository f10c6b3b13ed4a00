# Two gateways that sold one shared pool stalled each other

**How it showed.** Two gateways sold a pool of 10,000 free units at 60 a second. The 90th percentile was 1.1 s, and 0.13 s with a pool for each.

**Cause.** That 1.1 s is a claim's life and a commit. A pulled unit is kept from junior bookings for a second, and a booking takes the lowest unit that isn't kept from it. One gateway's pulls are served in order of seniority, but two gateways' aren't. So a senior booking took a junior's unit, and its own stayed claimed. No gateway is shown claims. Every later booking saw that unit free, pulled nothing, and was put off until the claim ran out.

**Fix.** From rules 6 on, a booking that is served waives its claims on the other units of its pools. The 90th percentile is then 0.16 s in both cases, with a development build on a busy machine.

**Weighed and not built.** A booking could try its own units first, which takes a second attempt in the block. Or gateways could take every fresh arrival for claimed, which leaves the junior to pull again.

**What stays.** A booking that has pulled a unit and then is refused, or gets another option, still keeps it for that second.

**Test.** `a_booking_that_takes_a_juniors_unit_leaves_it_its_own`.
