# The console showed nothing behind a proxy that withholds the metrics

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** Behind an nginx that followed the manual's advice, the page said "no answer from this node" for good.

**Cause.** A failure to fetch `/metrics` counted as a failure of the whole refresh.

**Fix.** It now costs only the panel of traffic, which says why it is empty.

**Cost.** None.

**Tests.** "a proxy that withholds the metrics costs only the traffic's panel" in `page.test.js`.
