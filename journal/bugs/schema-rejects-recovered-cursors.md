# The OpenAPI document rejected a feed's cursors after a recovery

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** By reading: the pattern allowed four numbers, and such a cursor has six. A client or proxy that checks requests against the document couldn't go on with the feed.

**Cause.** The pattern wasn't changed when cursors grew.

**Fix.** The parser and the pattern share the count.

**Cost.** None.

**Tests.** `the_cursor_of_a_recovered_chain_fits_the_schema_and_no_longer_one_does`.
