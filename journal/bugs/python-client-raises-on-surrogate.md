# One order ended the checkout example for good

**Found** on real processes on 2027-01-08, by a model that tested the clients, and had written none of the code.

**How it showed.** An order named a train with half of a surrogate pair, which is well-formed JSON. The service died, and again at every start, when it resent the stored write.

**Cause.** The Python client passed that text to its compiled core, which raised `UnicodeEncodeError`, where any other bad operation gets `invalid`.

**Fix.** The client escapes such a character, as JavaScript does, and the core then refuses the operation.

**Cost.** Two more copies of an operation that isn't ASCII.

**Test.** `test_half_of_a_surrogate_pair_is_invalid` in `clients/python/tests/test_client.py`.
