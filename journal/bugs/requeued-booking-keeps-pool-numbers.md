# A booking that was signed again kept its pools' numbers

**Found by** a tester (a model), by reading. It was never shown on real processes.

**How it could show.** A gateway replaces a booking's pools with their numbers, and signs it again when a new era begins. If a recovery has given those numbers to other pools, it books those.

**Cause.** Most ways there were closed already:

| The gateway | What becomes of the booking |
|---|---|
| has committed a block that the recovery drops | The gateway answers nothing more. |
| has only blocks that are kept | Its numbers still hold. |
| installs a snapshot | It is answered `pending`. |
| sees a solo block of a ledger that never decided the batch | It fails. |

One was left. A ledger decides both the pool's block and the batch's, the partner decides neither and makes no solo block, and the ledger's recovery drops both while the client waits.

**Fix.** A booking gets its digests back from its own request before it is queued again.

**Cost.** None.

**Test.** `a_booking_takes_no_number_of_a_pool_into_the_next_era` in `gateway/src/batcher/write.rs` checks that step alone.
