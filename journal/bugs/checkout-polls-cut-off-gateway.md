# The checkout example missed changes at a gateway that was cut off

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** It showed a revoked order as booked for as long as its first gateway was cut off.

**Cause.** It polled a `local` feed without `follow`, whose empty pages are true of what that gateway knows.

**Fix.** It follows the feed, so such a gateway answers `behind`, and the client goes to the next.

**Cost.** None.

**Tests.** `test_a_gateway_that_is_cut_off_hides_no_change` in `clients/python/tests/test_checkout.py`.
