# An amendment was refused for a cap that it didn't pass

**How it showed.** A model testing 0.4.0 paused one leader for 0.2 s. The account gave up its one unit in one partition and took one in another, and the operator's amendment to two units was refused under a cap of 3.

**Cause.** A count [leaves out what the account got meanwhile](cap-adds-counts-of-different-times.md), which a gateway took from its own party's outcomes. An operator's gateway has none of an account's, and an account's gateway has none of the amendments.

**Fix.** The gains are read from the committed records, by account, which both kinds of gateway have. What isn't committed yet was left out of a count already. A block's effects would have been simpler, but name no account, so in a rush other accounts' bookings would have kept every refusal `pending`.

**Cost.** While an amendment counts, its gateway decodes all new records of that ledger.

**Test.** The one in `gateway/src/pulls/gains.rs` now has an amendment and a second account. It was not run against the old code, whose interface differs. The tester's script shows the bug there.
