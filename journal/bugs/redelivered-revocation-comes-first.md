# A recovery revoked a booking that had left the pool

**Seen.** A model testing 0.4.0 found it. A hotel moved a guest and then revoked the pool. The base chain kept the order and the partition lost both, and the bundle came back revoked.

**Cause.** Orders that a recovery delivers again were carried out before any lost change. They have no time.

**Fix.** Under rules 5 they run after the changes of kept bookings, and before lost bookings return, which may be later. A leg that was amended into such a pool takes its units after the order. In doubt a booking thus stands, since a revocation can be repeated and can't be undone. The first version also hid a leg that only got a waiver or a mark, as a model that tested it found.

**Test.** `a_revocation_that_only_the_base_chain_has_kept_ends_just_the_bookings_that_were_in_its_pool`.

**Cost.** If a leg was moved within the pool before the order, and no gateway's disk shows its revocation, the operator must repeat that.
