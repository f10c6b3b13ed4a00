# A slow partner got other ledgers' bundles turned away

**Found by** a tester (a model), with `slow-partner-turns-away-other-bundles`. The airline was 400 ms away, and 15 of 20 bundles of hotel and rail were `overloaded`.

**Cause.** A slow batch counted against every member. The hotel was narrowed to four seats, which the airline's partitions held, so no prompt batch could lift the verdict.

**Fix.** A ledger keeps the members that all of its slow batches have in common, and turns away only partitions that have all of those. If the hotel itself is slow, the next batch without the airline shows it. With two slow partners nothing is in common, and the prompt partitions then get [turns](busy-partitions-keep-all-seats.md).

Judging each partition by its own last batch was rejected: in a real overload, hundreds would each be let in once.

**Test.** `a_slow_partner_in_all_slow_batches_…` in `admission/src/breadth.rs`. An older test there expected the bug: it had a ledger narrowed by one partner's batches. It now has two such partners.

**Cost.** None was measured.
