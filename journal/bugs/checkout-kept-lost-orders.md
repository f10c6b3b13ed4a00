# The checkout example called an order booked that a recovery had lost

**Cause.** It took every `cursor_pruned` for pruning, and read the feed again over the orders that it had. Only the error's message told the two causes apart.

**Fix.** After a recovery the error has the `field` `cursor`, and the example then empties its orders first. A new error code would have been clearer, but released clients can't parse one.

**Test.** The last in `clients/python/tests/test_checkout.py`.
