# A double signer stayed in the ledgers that its witness didn't serve

**Found** on real processes, by a model that tested 0.4.0.

**How it showed.** The ferry dropped a validator that had run its key twice. The hotel, which shared no other validator with the ferry, kept it.

**Cause.** Evidence went only to the base chains of the process that had caught the votes.

**Fix.** That process also calls the validators of each ledger that it knows to have the offender, on the links that carry partners' handovers, until a quorum has the evidence. They verify it off the lookout's thread, order it, and pass it on in the same way. Evidence against a key that none of the receiver's ledgers has costs it no pairing.

**Cost.** Those ledgers learn the ids of the partition in which the votes were cast. Evidence can't reach a ledger that none of its holders knows.

**Test.** `a_double_signer_is_dropped_by_a_ledger_that_its_witness_does_not_serve` in `node/tests/partners.rs`.
