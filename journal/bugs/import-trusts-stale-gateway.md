# An import took a stale gateway's word that nothing was withdrawn

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** The gateway stopped in the middle of an import, and the other one was cut off and had missed a withdrawal. The import put those units back on sale.

**Cause.** It read the feeds with `local`, and relied on the client to add the token of a `latest` read. A client gives up such unproven tokens when no gateway has got so far, since they may be false.

**Fix.** The command names the token itself, so the read fails instead. The later pages of a search for pools and of a list of bookings had the same mistake.

**Cost.** None.

**Test.** `a_gateway_that_has_missed_a_withdrawal_gets_nothing_restocked` in `chimera/tests/service/importing.rs`.
