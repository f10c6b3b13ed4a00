# A new partition that a partner hadn't started held up a ledger's own business

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07.

**How it showed.** The ledger could stock the partition, but couldn't list its bookings anywhere, or retire a validator.

**Cause.** A list of bookings waited for every ledger's read barrier in each partition. And a marketplace's gateway is shown no block of a partition until every ledger has admitted it there, so its status
showed the partition at its start for ever. For the same reason that status left the partition out when it counted who could vote.

**Fix.** While a ledger has decided no joint block, nothing can have been committed, so its own barrier is enough for its list. The validators say in a roll call whether the ledger has begun there, and which sets
its channels still trust. The status takes a quorum's word where it has no blocks of its own.

**Cost.** In any other solo partition a list passes one more barrier.

**Test.** `a_ledger_uses_a_new_partition_and_retires_a_key_while_its_partner_has_not_started_it` in `chimera/tests/service/retiring.rs`.
