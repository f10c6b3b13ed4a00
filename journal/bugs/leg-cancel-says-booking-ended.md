# A repeated cancel of legs said that the booking had ended

**Found** on 2027-01-08 by a model that tested the clients and commands, and had written none of the code.

**How it showed.** While another partition couldn't be read, a second `cancel --legs 0` printed that the booking "has ended". It still held its other leg.

**Cause.** The message took `already_cancelled` for the booking's state. With `legs` it speaks only of those.

**Fix.** The message now says that those legs were released before.

**Cost.** None.

**Tests.** `a_cancel_does_not_take_a_refused_read_for_no_booking` in `failover.rs`.
