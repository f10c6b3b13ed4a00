# A gateway's own pauses hid a lost quorum

**Found** by a model that tested the slowdown, with `hiccups-hide-lost-quorum`. The bug was never released.

**How it showed.** A gateway that was paused for 1 s in every 4 s took 52 to 60 s to log a lost quorum and to become unready, where about 15 and 20 s are promised.

**Cause.** Its pauses raised its slowdown, which multiplied both the age that a doubt needs and the gap since the last roll call. So it put off the alarm itself, and not only the repeats that swamp a starved network.

**Fix.** The first roll call of a doubt about the quorum is never slowed. Nor is any of a gateway's: its readiness rests on the last one, and only validators call each other all to all. The paused gateway now takes 9 s.

**Cost.** A starved network makes more roll calls: one for each new doubt of a validator, and one in 10 s from each doubting gateway. `one-core-stops-bookings` still passed twice, with waits of at most 8 s.

**Test.** `a_slowdown_puts_off_only_the_repeats_of_a_roll_call_for_a_lost_quorum` in `gateway/src/service/roll/doubts.rs`.
