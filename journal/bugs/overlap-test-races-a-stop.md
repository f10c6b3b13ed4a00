# A test of `overlap` raced a validator's last vote

**Found by** a model, which repeated the gateway's tests on a loaded machine.

**How it showed.** `a_reader_who_accepts_overlap_sees_the_bundle_booked_while_rail_is_dark` gave up in 8 of 21 runs, at load averages over 100, before it had checked anything.

**Cause.** The test needs a bundle that only the hotel has decided. After the early answer it had under 175 ms to stop rail's validator, whose votes reach the gateway without delay. It tried for a minute, and a slow machine lost every time.

**Fix.** The test cuts the validator off before it stops it, and the round trip to rail takes 700 ms in place of 350. Its checks and its patience are the same, and the product has not changed.

**Cost.** None.
