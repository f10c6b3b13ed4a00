# A recovery with witnesses withdraws the units of a partition that is just opening

**Found by** a tester (a model), with `witnessed-recovery-withdraws-units-of-new-partition`.

**How it shows.** The base chain's last block, which has a polka and no decision, opens a partition. The plan has witnesses on the base chain and none there, and withdraws the units that were on their way. No booking is lost, and the lists restock them.

**Cause,** by reading. Witnesses run a side only once its opening is decided. A signer then runs it as one that lost blocks had opened, with a lost standing.

**Not fixed, and no code was tried.** A signer whose base chain is intact, and whose births have no log of the side, could begin it as one that has never voted. That widens who may vouch for an empty log, which [has sold a unit twice before](open-proposal-needs-second-recovery.md), so it needs a model first.
