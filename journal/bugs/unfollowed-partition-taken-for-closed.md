# A gateway refused units that lay in a partition which it didn't follow

**Found** by a model that tested the fix of [false refusals](false-final-refusals.md).

**How it showed.** A gateway that was set to follow only the hotel's base chain gave a certified `sold_out`, with the room free in `hotel+rail`. A later tester, also a model, got the same from a gateway that followed everything: just after the account had been admitted, and on the word of one leader with an empty disk.

**Cause.** An account's gateway can't follow a partition with a ledger that hasn't admitted it. So a gateway that followed nothing of a ledger took that for the reason.

**Fix.** That is now only a suspicion. Before a refusal the gateway asks the validators of the booking's own partition which of the ledger's other partitions don't admit its account. It takes a quorum's answers to a question that was sent after the request. Without that the booking stays `pending`, and names the partition. The same holds where the gateway is turned away, which was one leader's word, and where it follows with an operator's key only, which left bookings pending for ever.

**What failed.** A first fix took the word of a third of the weight in the ordinary roll call, and kept it for 3.5 s. That still refused a booking just after an admission. A second didn't pull from a partition that only seemed closed, so the leader with the empty disk kept bookings pending. Only the tester's script shows that case.

**What was not chosen.** Following such partitions anyway overrides the config, and a gateway that is turned away never learns of new validators. The genesis doesn't know of later admissions.

**Cost.** While it refuses bookings of shared pools, an agency's gateway asks every validator up to four times a second, and each refusal waits for that. The fix waits for rules 3, since validators of 0.2.0 don't answer the question.

**Test.** `units_in_a_partition_that_a_gateway_does_not_follow_count_unless_that_is_closed_to_the_account` in `crates/gateway/tests/api/pulls.rs`.
