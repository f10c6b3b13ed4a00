# The checkout example booked an order that it had turned down, and stuck on a pruned cursor

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** In an outage, an order that got 503 and was dropped held a room afterwards. After a week's downtime, every new order read `unknown` for good.

**Cause.** `resend` listed the open writes, and sent each on a later turn of the loop, by when it could have been dropped. `reconcile` took `cursor_pruned` for a passing error.

**Fix.** A write is read in the same turn in which it is sent. A pruned cursor is logged and dropped, and the feed is read from what is left.

**Cost.** None.

**Tests.** `clients/python/tests/test_checkout.py`.
