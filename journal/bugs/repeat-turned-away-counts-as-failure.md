# A repeat that was turned away passed for a failed write

**Found** on 2027-01-08 by a model that tested the clients and commands, and had written none of the code.

**How it showed.** `book --key` committed and lost its answer. The repeat, in a partner's outage, exited with 1, though the booking stood.

**Cause.** A passing error speaks only of its own attempt, but the commands gave every error the code 1.

**Fix.** A write whose key was given exits with 4 on a passing error, and says that an earlier attempt may have taken effect. With a random key it still exits with 1. A first fix did that where a single outcome is shown, and another tester found that it missed `revoke` and the commands with patterns or many pools. It is now done once, where the program ends.

**Cost.** A first attempt with a given key also gets 4, since the command can't tell it from a repeat.

**Tests.** `a_repeat_that_is_turned_away_for_now_is_no_failure` in `failover.rs`. `validators_join_and_leave` now expects 4 for its keyed booking.
