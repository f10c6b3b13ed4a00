# The room of a bundle that only the hotel proved was sold again

**Seen.** A model testing 0.4.0 found it. A kept booking in another partition had had the room, so the list to reopen had it.

**Cause.** The room was only closed, and only on its side.

**Fix.** Under rules 5 it is withdrawn, and the base chain closes it everywhere. Withdrawing alone wouldn't do, since the operator imports its stock files again. A room that is both in the list to reopen and in such a file still goes on sale by the two together.

**Test.** `the_rooms_of_a_bundle_that_only_their_ledger_proves_are_neither_reopened_nor_restocked`.

**Cost.** Channels have a new item.
