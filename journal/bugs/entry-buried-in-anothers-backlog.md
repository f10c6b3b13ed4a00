# A validator buried an account's batch in its own backlog

**Found** by a model while it bounded [the validators' room](validators-fill-the-queue.md), and shown by a test.

**How it showed.** A faulty validator sent a correct leader two seconds of an account's old batches, and then the batch that the account had complained of. That batch came hundredth, though correct
validators had passed it on too, and those blame a leader for such a wait. A rival account that had the batch could do the same.

**Cause.** An entry had one place in the queue, in the lane of the first validator to send it.

**Fix.** It has a place for each submitter, and goes at the earliest. The places share its bytes, and it is screened once.

**Cost.** Each place counts in full against its submitter's room.

**Test.** `whoever_sends_an_entry_first_cannot_keep_it_behind_its_own_backlog` in `consensus/src/mempool/tests.rs`.
