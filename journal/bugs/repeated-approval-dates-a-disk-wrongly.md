# A repeated approval let lost disks begin a partition again

**Found** on real processes on 2027-01-08, by a model that tried to break [an earlier fix](late-additions.md), and had written none of the code.

**How it showed.** An added ledger had sold its cabin. Two machines were rebuilt without the directory, `directory approve` was run again, and they installed that file. They began the ledger at height 0 and sold the cabin twice.

**Cause.** A disk counted as older than an approval if it had caught up below the height of the approval's certificate. A repeat has a later certificate.

**Fix.** The disk now notes what the base chain itself says: for which place in the directory it has last approved anything. That decides within the epoch that the addition names, since only a recovery makes a
chain forget, and that ends the epoch. The disk also notes the block that began the epoch, because a recovery from older backups uses an epoch's number again. That part was found by reading, and has no test.

**Cost.** A disk that began while a rival proposal for the same place stood approved counts as lost in the new partition, unless the ledger's set has changed since. The rival may itself have replaced this addition. [A later fix](place-dates-a-disk-wrongly.md) ended that cost.

**Test.** `it_does_so_even_if_the_approval_is_then_given_again` in `chimera/tests/service/late_directory.rs`.
