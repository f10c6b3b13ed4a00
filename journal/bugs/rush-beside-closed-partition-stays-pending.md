# A rush on many pools beside a closed partition got no outcomes

**Found by** a model that tested [the fix](first-booking-missed-pulled-units.md) which caused it. It was never released.

**How it showed.** Of 900 different sold-out weeks, 806 were still `pending` after 60 s.

**Cause.** A refusal now waits until inquiries have named each of the booking's pools, and they name 400 a second. They went round the pools in the order of their digests, so every booking needed nearly a whole round. Once that took longer than `wait_ms`, each began again from nothing.

**Fix.** The pools that have waited longest go first, counted from when their oldest booking began or an inquiry last named them. That replaces the rotation. All 900 were then refused, the last after 21 s, in one run of a development build.

**Cost.** 0.4.0 took under 2 s for that, but could refuse falsely. Several inquiries at once were not tried.

**Tests.** The script of this name, and `the_pools_that_have_waited_longest_are_named_first` in `crates/gateway/src/shared/surveys.rs`.
