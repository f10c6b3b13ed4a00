# A gateway refused units that lay in a partition which it didn't follow

**Found** by a model that tested the fix of [false refusals](bug-false-final-refusals.md).

**How it showed.** A gateway that was set to follow only the hotel's base chain gave a certified `sold_out`, with the room free in `hotel+rail`.

**Cause.** An account's gateway can't follow a partition with a ledger that hasn't admitted it. So a gateway that followed nothing of a ledger took that for the reason.

**Fix.** That is now only a suspicion. Before a refusal the gateway calls the roll of the booking's own partition, and each validator says which of the ledger's other partitions don't admit the caller's account. It takes a third of the weight. Without that the booking stays `pending`, and names the partition. The same holds where the gateway is turned away, which was one leader's word, and where it follows with an operator's key only, which left bookings pending for ever.

**What was not chosen.** Following such partitions anyway overrides the config, and a gateway that is turned away never learns of new validators. The genesis doesn't know of later admissions.

**Cost.** While it refuses bookings of shared pools, an agency's gateway calls every validator once in 3 s. An admission can take 3.5 s to count. The fix waits for rules 3, since validators of 0.2.0 don't answer the question.

**Test.** `units_in_a_partition_that_a_gateway_does_not_follow_count_unless_that_is_closed_to_the_account` in `crates/gateway/tests/api/pulls.rs`.
