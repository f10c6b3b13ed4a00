# Latest reads took two seconds after restarts in an outage

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** Air was dark, and two validators that hotel shares with it were restarted. Each `latest` read of a hotel pool in the shared partition then took 2.1 s.

**Cause.** A restarted validator can't rejoin the dark ledger, so it answers a reader only for the other. The reader counted such an answer as none. It thus saw no quorum worth asking for either ledger, and
asked everyone only now and then.

**Fix.** The reader notes for each ledger apart who has been answering.

**Cost.** One entry for each ledger and unanswered validator, in place of one for each validator.

**Test.** `validators_that_answer_for_one_ledger_only_are_asked_for_it_in_every_round` in `consensus/src/reader.rs`.
