# Late evidence of a confirmation doesn't bring its expired hold back

**Found by** a model that tested recoveries for late evidence. **It is not fixed.**

**How it showed.** A hold was in the backup, and its confirmation was lost, so it expired after the first recovery. Given both certificates, `recover plan` said that the ledger needs no recovery. The paid booking stays expired. Its units stay off sale, on the first plan's doubtful list.

**Cause.** `Facts::has_late_booking` counts only bookings that the kept blocks lack. Counting this one too would halt the ledger for nothing: `Facts::compare` weighs only kept bookings that stand, and `restore_key` changes only those. With another reason for a plan, the booking stays expired as well.

**What a fix would take.** A story must be able to take an ended booking's units again and make it permanent, if every ledger lists that. Today an end is final, so feeds, gateways' deadlines, caps and pruning would all have to be checked. The plan must also weigh the booking against later sales of its units. None of this was tried.

**Test.** There is none in Rust. The script `late-confirmation-brings-no-plan` shows it.
