# A search offered units after their sales had ended

**Cause.** It counted free units, and of a pool's rules it showed only `shared`.

**Fix.** A pool whose rules refuse every booking, by `sell_until_ms` or a cap of 0, has its free units counted as `closed`, and none `elsewhere`. So a shop that lists what is `free` needs no change, which showing the rule alone would not have given.
Rules that refuse only some bookings are in the pool's `rules`. `read_pool` is unchanged: it has the rules, and an operator needs its `closed` to see its own closures.

**Test.** The first in `gateway/tests/api/reading.rs`.
