# One of the simulator's adversaries overflowed a time

**Found** on 2027-01-08 by the simulator, with seed 120019606 on 50a93d0b.

**How it showed.** The run ended in a panic in `scheming.rs`.

**Cause.** A schemer added an hour to a time that another adversary had made nearly the largest.

**Fix.** It leaves such a block alone. No judge and no part of the product changed.

**Cost.** None.

**Tests.** That seed, on that commit with this change.
