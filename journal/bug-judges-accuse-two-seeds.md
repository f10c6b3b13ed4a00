# The judges wrongly accuse two seeds of the release's sweep

**Found by** the simulator, on 50a93d0b, and traced by a model. **Both judges are unchanged**, since no correction was tested. Any later commit may give these seeds other runs, so neither is a test.

- Seed 4500001798: a replica charged a ledger 3,249,119 bytes for its solo blocks, over the judge's bound. The charge adds up exactly. 837,090 bytes of it are for the validator sets that its many handovers copied,
  which `SideSummary::copied_from` charges on purpose and the judge omits. Without them it passes.
- Seed 4500001924: a batch seemed to wait for three of another account's. A merge had outdated all four, so none could book. Once it was sealed again it went first in the next block.
  That is the case that [the judge of floods has left](bug-flood-judge-misreads-the-queue.md).
