# A snapshot that was due was never written

**Found by** a model that tested upgrades, and had written none of the code.

**How it showed.** A partition that was solo when 0.1.0 stopped merged after the upgrade and went idle. Its gateways waited for ever for the first snapshot.

**Cause.** A snapshot is written when a later block has settled its block, and no leader owed that block. And if a merge came first, the snapshot was dropped, though its count of work had begun again.

**Fix.** A joint leader makes the block that settles a snapshot's, or a merge's child. If the root then passes a snapshot that the merge forestalled, it requests another.
The first attempt settled only snapshots, and its test failed: on an idle partition the root never passed the merge, so nobody learned of the loss.

Voters don't insist on these blocks, or they would depose leaders of 0.2.0 during an upgrade. Any later entry settles the snapshot too.

**Cost.** One empty block after a merge or a snapshot on an idle partition, and up to 80 for one that was forestalled.

**Tests.** `consensus/tests/scenarios/snapshots.rs`.
