# A check just after a readmission leaves out a partition (open)

**Found by** the record, once it judged the first answer of `check`. 0.4.0 has it too.

**How it showed.** Within half a second after a ledger had admitted the account again, a `latest` check called free units `sold_out`, and once offered a unit beyond a cap. Four of six runs of 9fbe768f on a busy machine showed that. Ten runs of e8b75ed9 and cbe1df36 didn't, so a later change may have made it likelier, but the script shows it on e8b75ed9 too.

**Cause.** A check skips a partition of the genesis that has turned its gateway away, on the gateway's own last word (`spanning/stock.rs`). A booking has a quorum confirm that closure first, so it is judged rightly.

**Not fixed, and not tried.** The check would have to wait for the same inquiry.

**Test.** The script of this name.
