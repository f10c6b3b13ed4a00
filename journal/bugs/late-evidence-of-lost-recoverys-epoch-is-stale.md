# Evidence from between two recoveries from one backup counted as kept

**Found by** a model that tested recoveries for late evidence, with `late-evidence-of-lost-recoverys-epoch-is-stale`.

**How it showed.** A booking was made after a recovery, and lost to a second one from the same backup. `recover plan` called its certificate older than the loss, and made no plan.

**Cause.** The plan told lost blocks by their epoch and height alone, and both recoveries had begun the same epoch.

**Fix.** It now also uses the times that each cut records, as reads of certificates do. That covers a second recovery from a later backup too, where the lost block is below the cut.

**Cost.** None. The cuts of rules 4 and earlier have no times.

**Test.** `a_booking_from_between_two_recoveries_from_one_backup_comes_back` in `inventory/tests/inventory/late_evidence.rs`.
