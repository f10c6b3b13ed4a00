# A partition with a long name ended every validator, at every start

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** With eight ledgers whose names had 32 characters, one `stock` ended the ledger's validators with "File name too long".

**Cause.** Files were named after their partition. And any failure to open a partition ended the process, although the base chain names that partition again at each start.

**Fix.** A name that would be too long has the ledgers' numbers instead. All others stay, so no last votes are orphaned.

A partition that has opened by itself and can't be opened here is now `stalled`, with its cause, and is tried again. A failed write still ends the process, since the page cache can't be trusted after one. So does a failure in a listed partition, which only the administrator can bring about.

**Cost.** A validator can now be down in one partition while its process runs. The alert for troubles shows that.

**Test.** `chimera/tests/service/setbacks.rs`.
