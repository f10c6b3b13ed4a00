# A write repeated at a fresh gateway was never answered

**Found by** a model that tested gateways, and had written none of the code.

**How it showed.** A booking went to two gateways 60 ms apart, as the first write of each. It committed, but the second kept it in flight for good, with its permit.

**Cause.** A first batch named zeros as the one before, so both gateways signed the same bytes. The second had executed the block already, and so noted no place for its own copy, which the leader dropped as included.

**Fix.** A gateway's first batch names random bytes, for pulls too. Every batch is then unique, and the repeat gets its key's first outcome.

**Cost.** None.

**Test.** `two_gateways_with_one_key_never_sign_the_same_first_batch` in `gateway/src/shared/signing.rs`.
