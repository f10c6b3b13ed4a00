# A non-refundable room was given back through a held replacement

**How it showed.** A model testing 0.4.0 held a room whose `cancel_until_ms` had passed, added a held replacement in a refundable pool, and confirmed the first hold. The hotel's feed said `booked`. Up to a day later it confirmed the replacement, and cancelled that.

**Cause.** To honour the replacement's certified `expires_ms`, rules 4 skipped the deadline for as long as the original might have stayed a hold. [That choice](held-replacement-overstates-deadline.md) overlooked that the supplier acts on `booked`.

**Fix.** Under rules 5, confirming a hold cancels an open replacement that would outlast the deadline of a leg that it gives up. A replacement that rules 4 left so, or that a recovery brings back, is refused as `cancel_until_ms` after that deadline, and reads and attestations show it.

**What was not chosen.**
- Refusing the first confirmation would fail the order of a traveler who merely abandons a change, after the payment.
- Refusing the held replacement would bar any change of a hold on a fare that can't be cancelled.
- Only refusing the second confirmation leaves a hold that can never be confirmed. An operator's gateway couldn't even show its true deadline, since it doesn't have the other legs' terms.

**Cost.** A replacement ends at once, even if the deadline is still some minutes away. It can be made again, and is then given the right time.

**Tests.** `confirming_a_hold_cancels_a_replacement_that_would_outlast_its_deadline` and the two after it in `inventory/tests/inventory/replacing.rs` replace a test that demanded the old behaviour. The simulator, `chimera-check` and `record/` now expect the cancellation, and allow it only for a deadline.
