# An account had correct leaders replaced

**Found** by a reading of the code ([code-read.md](code-read.md)), and shown over HTTP by a model that tested release 0.2.0.

**How it showed.** An account sent legal bookings that cost far more than their size, eight at a time. Every leader was replaced after ten seconds.

**Cause.** A block puts an author's batches off once its earlier ones have used up its share. A faulty leader can bring that about with replays, so validators replaced any
leader in whose block it happened. They couldn't tell replays from an account that sends too much.

**The fix.** Under rules 3 an account's batches have dates. A batch that is put off only for strictly newer ones wasn't crowded out by replays, so a block that has the account's batches newest
first doesn't count against its leader. A leader whose block would count puts that account's batches in this order, executes it again, and keeps to the order for the rest of its term.
Nobody else's batches change places, and no block's outcome or validity depends on it.

**What it cost.** One more execution for each such account and term. An operator's batches have no dates, so an operator can still do it, as an account can under rules 2.

**Tests.** `an_account_that_sends_too_much_has_no_correct_leader_replaced` in the scenarios of `consensus`, and the end of `a_leader_that_crowds_out_new_bookings_with_replays_shows_it` in `inventory`.

## The script still fails

On 2027-01-08 `known-issues/scripts/account-deposes-leaders` failed in all five runs on three commits, on a machine that was overloaded: two to four leaders went in 65 s, and the other marketplace waited 0.73 s at most. The crowding rule is off under rules 3, so this is a second cause.
A trace shows the rival's gateway complaining of a batch whose admitted work is a whole block's. The leader then makes small blocks for a second without it, and validators uphold the complaint. The next leader orders it at once.

**What failed.** The first guess was that the leader was busy with the rival's other batches, which excuse it only by the work that their sizes paid for. Counting the metered work too gave 8 and 9 replaced leaders, and was taken back.

**What to try.** The throttle explains only 0.67 s of a gap of two, so see whether the leader drops every copy for its senders' share of time. The scenario that covered this on consensus went with the reordering, and needs a successor.
