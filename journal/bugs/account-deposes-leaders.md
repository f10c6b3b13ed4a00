# An account had correct leaders replaced

**Found** by a reading of the code ([code-read.md](../code-read.md)), and shown over HTTP by a model that tested release 0.2.0.

**How it showed.** An account sent legal bookings that cost far more than their size, eight at a time. Every leader was replaced after ten seconds.

**Cause.** A block puts an author's batches off once its earlier ones have used up its share. A faulty leader can bring that about with replays, so validators replaced any
leader in whose block it happened. They couldn't tell replays from an account that sends too much.

**The fix.** Under rules 3 an account's batches have dates. A batch that is put off only for strictly newer ones wasn't crowded out by replays, so a block that has the account's batches newest
first doesn't count against its leader. A leader whose block would count puts that account's batches in this order, executes it again, and keeps to the order for the rest of its term.
Nobody else's batches change places, and no block's outcome or validity depends on it.

**What it cost.** One more execution for each such account and term. An operator's batches have no dates, so an operator can still do it, as an account can under rules 2.

**Tests.** `an_account_that_sends_too_much_has_no_correct_leader_replaced` in the scenarios of `consensus`, and the end of `a_leader_that_crowds_out_new_bookings_with_replays_shows_it` in `inventory`.

The script went on failing, for [another cause](full-batch-never-fits.md).
