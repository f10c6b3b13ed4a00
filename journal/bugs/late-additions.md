# A lost disk counted as new in a partition that was added

**Found** on 2027-01-07 by two models that tested disks and recovery, and wrote none of the code.

**How it showed.** Validators were started on empty disks or on backups, and got `directory.json` only afterwards. They began the added ledger again at height 0, denied a
certified booking, and sold its cabin twice.

**Cause.** A start recorded which additions the process knew, and any later one counted as a partition in which the key had never voted. On a disk that had replaced another, that
was only ignorance.

**Fix.** The record now says since when the key has had the disk. `init` marks it as the key's first. Any other disk notes the epoch and height of each base chain when it has first
caught up with it. The directory has every ledger's certificate for each addition, and a partition can't run without those. So if the approvals lie above the noted places, the key can
have voted there only on this disk. In any other new partition it counts as lost. A log that has records is never marked as new again.

| Other options | Against |
|---|---|
| Only a disk from `init` is ever new | Disks fail over the years. Once a third of a ledger had been replaced, no partition could be added. |
| Ask the base chain's state what it has approved | A recovery from an old backup forgets that, which is the very case. The epoch rises in a recovery, so the comparison of places survives it. |
| Trust the records of 0.2.0 | They may have come about in just this way. |

**Cost.** A validator whose disk begins between an approval and the partition's start must be vouched for there by the others. A disk of 0.2.0 begins, in this sense, when the new
program has caught up on it, so an approved addition must be installed before the upgrade.

**Tests.** `chimera/tests/service/late_directory.rs` has both orders.
