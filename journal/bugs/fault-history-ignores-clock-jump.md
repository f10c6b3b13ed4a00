# A fault run's history ignored a jump of the machine's clock

**Found by** CI, where three fault tests that ran side by side failed together.

**How it showed.** The checker reported holds that didn't expire `hold_ms` after they were made. In one run it also reported a unit held twice, and a booking that had ended while the history had it live.

**Cause.** The recorder dated its lines by the monotonic clock, and validators date blocks by the system's. The checker allows any offset between the two, but one offset for the whole run. The keys and deadlines in the two logs that were printed fit one jump of about 7 s, some 17 s after their common start. A hold made just before it then expired rightly by the system's clock, and its unit was sold again. The histories themselves were gone, so the jump is inferred.

**Fix.** `HistoryClock` dates the lines. It jumps ahead with the system's clock, and never goes back. The checker, its slack, and the tests' limits, load and seed are unchanged. Gaps and recoveries are still timed by the monotonic clock.

**Test.** `it_jumps_ahead_with_the_systems_clock_and_never_back`. The three runs were also made with a preloaded library that set every process's clock 7 s ahead at one instant, before the fix and after it.

**Cost and limits.** None in the product. A clock that is set back by over a second during a run still fails the check of expiries, and `chimera bench` still dates its histories by the monotonic clock alone.
