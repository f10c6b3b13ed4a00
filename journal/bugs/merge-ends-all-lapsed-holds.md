# A merge never ended after very many lapsed holds

**Found by** a model that tested outages, and had written none of the code.

**How it showed.** Holds on 20 million pools lapsed while a partner was dark. When it returned, every merge failed.

**Cause.** The merge's child ended them all. That took its leader so long that voters refused the block as too old, and the next leader owed the same work.

**Fix.** Under rules 3 a block ends lapsed holds of 20,000 pools, and the next goes on from there. A later merge starts again from the first, since it may have voided some steps.

Until the last step a unit can be free and still in an open hold, just as on a solo chain. So commands are put off, nothing else changes the book, and no snapshot is taken, since none holds lapses.
Letting bookings run meanwhile was not chosen: ending the old hold would clear the new one's deadline at gateways, and reads would show its units as overdue.
A gateway learns that steps remain from a first deadline of zero, so extracts keep their form.

Each solo block also compared all lapsed holds with its parent's, to tell gateways of the new ones. A side now keeps them in the order of their lapsing too.

**Cost.** After a merge, bookings wait one block for every 20,000 pools of lapsed holds. Under rules 2 the bug remains.

**Tests.** `a_backlog_of_lapsed_holds_ends_in_steps_before_any_command_runs` and the one after it in `inventory/tests/inventory/lapsing.rs`, and one for gateways in `privacy.rs` there.
