# Two tests of the console outran the page's status

**Found** on 2027-01-08 by CI, which failed once in "a proxy that withholds the metrics costs only the traffic's panel". Delaying the page's answers then showed a second test with the same mistake.

**How it showed.** The first test read an empty connection badge. The second, "its verify command works in a partition that was added", never got a committed booking.

**Cause.** Both acted before the page had drawn the status that they depend on. The traffic's panel is drawn when the metrics fail, which can be before the status arrives. A new ledger can be in the form one refresh before its partition is. The page itself was right.

**Fix.** Each waits for the status that it needs. The first withholds the metrics from a running page, and then from a reloaded one that has never had them.

**Cost.** None.

**Tests.** With every answer of `/v1/status` held back for 700 ms in the browser, both tests fail as they were and pass now. The first still fails against 0.2.0, whose page has the bug that it guards against.
