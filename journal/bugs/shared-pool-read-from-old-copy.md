# Reads took shared pools from an old copy of the base chain

**Found by** a model testing 0.4.0, in two scripts.

**How it showed.** Just after a cut, a `latest` search of a shared partition lacked a pool that another gateway had shown. A validator that had left the ledger showed old rules for good.

**Cause.** A partition hears of a shared pool only when a booking needs it. Until then reads took it from the base chain, with no barrier and without that chain's tokens.

**Fix.** Such a read first passes a `Gate` on the base chain, which is an ordinary read with the same consistency and that chain's tokens. The answer's token names the base chain too.
A validator that has left answers as a partner's does. A search takes rules from the base chain only for pools that its own partition lacks.

**Tests.** `the_rules_of_such_a_pool_are_as_new_as_the_base_chains_token` and `a_validator_that_has_left_the_ledger_takes_no_rules_from_its_old_copy`. Only the script covers the barrier.

**Cost.** In a shared partition, a `latest` search by prefix or read of a pool that it lacks takes a second round trip, and fails while the base chain has no quorum.
