# A leader with a fast clock called a standing booking unknown

**How it showed.** A model set a leader's clock eight days ahead. For a second that validator called a booking of a retired pool `unknown`, and a cursor `cursor_pruned`, although nothing was ever pruned.

**Cause.** Reads skip the records that undecided blocks have appended, but pruning takes records out as soon as its block is executed. A replica puts off such a block if its own clock objects, which is no help to the one whose clock is wrong.

**Fix.** The chunks that undo a pruning show what it took. A booking among those reads and is listed as `pending`, a feed whose cursor only such a block has overtaken is `behind`, and a search lists retired pools as of the decided block.

**What was not chosen.** Reading through the old chunks would give the very booking, but the index of keys lacks it by then, and every look-up would need a second path. Holding up all reads while any undecided block has pruned would starve them on a busy chain.

**Cost.** A read of an unknown key looks through the records that undecided blocks have pruned.

**Test.** `no_read_takes_a_booking_for_pruned_before_that_is_decided` in `inventory/tests/inventory/retention.rs`.
