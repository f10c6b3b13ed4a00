# The console's saved certificate of an added partition didn't verify

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** The command that the page shows said that the network has no such partition.

**Cause.** The page saved one partition's handovers, which come without the directory. It also ignored `more`.

**Fix.** `sets.json` has the directory too. If the handovers don't fit in one answer, the page names `chimera validators history`. That case has no test.

**Cost.** One more request for each certificate that is shown.

**Tests.** "its verify command works in a partition that was added", in Chromium.
