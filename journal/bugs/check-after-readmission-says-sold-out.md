# A check just after a readmission leaves out a partition

**Found by** the record, once it judged the first answer of `check`. 0.4.0 has it too.

**How it showed.** Within half a second after a ledger had admitted the account again, a `latest` check called free units `sold_out`, and once offered a unit beyond a cap. Four of six runs of 9fbe768f on a busy machine showed that. Ten runs of e8b75ed9 and cbe1df36 didn't, so a later change may have made it likelier, but the script shows it on e8b75ed9 too.

**Cause.** A check skipped a partition of the genesis that has turned its gateway away, on the gateway's own last word (`spanning/stock.rs`). A booking has a quorum confirm that closure first, so it is judged rightly.

**Fix.** Such a partition stays a source, and a holder of the account's capped units, until the inquiry that bookings use has confirmed the closure. Until then the check is in doubt, and looks again. A `local` check still goes by the gateway's last word, which is a state that once held.

**Cost.** Beside a closed partition, a `latest` check of a capped or sold-out pool waits for an inquiry, of which one leaves every 250 ms.

**Test.** `a_check_just_after_a_readmission_counts_the_units_and_the_bookings_there`.
