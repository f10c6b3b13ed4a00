# A wrong record in memory overwrote its sound copy

**Found** on 2027-01-07 by a model that tested disks and wrote none of the code.

**How it showed.** One bit of a booking's key was flipped in a validator's memory, after its chunk had been in a snapshot. The validator went on signing the right snapshots, denied the booking,
and reported that it had repaired its disk.

**Cause.** A full chunk is hashed once, so later snapshots didn't show the change. Each snapshot does compare the chunks in memory with their files, but took any difference for damage to the file.

**Fix.** When the two differ, the file's hash says which is right. If the file is, it stays, and the process opens the partition again from its disk. That needs no peer, so it also works for a
gateway and for a ledger of one. The parcels that the partition had taken from the others are handed to it again.

Hashing every chunk in memory for each snapshot would have led to an ordinary divergence. It costs about 110 MB of hashing each time, and a gateway, which vouches for its own snapshots, would have kept the wrong record for good.

**Cost.** None while memory and disk agree. A wrong record is still served until the next snapshot has compared it.

**Test.** `a_piece_that_went_wrong_in_memory_is_reported_and_never_replaces_its_sound_copy` in `store/tests/log.rs`.
