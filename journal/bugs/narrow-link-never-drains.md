# Copies on a narrow link never drained

**Found** on 2027-01-08 by a model that tested gateways and had written none of the code.

**How it showed.** A new gateway behind 2 Mbit/s, with 20 bookings a second going on, had received 33 MB after 133 s for a state of 11 MB. It stood at height 44 of 2,024.

**Cause.** A trace of its questions showed two things that [the first fix](narrow-link-refetches-blocks.md) had left. Finding the link's speed puts five or six copies of the first answer
on it. They share the link, so each takes longer than the longest wait, and every overdue question added a copy as fast as the old ones arrived. An overdue answer
was also taken for a sign of a fork, so the next peer was asked from the root, for blocks that were executed already.

**The fix.** A late answer shows that the link was busy with the replica's own questions, so the wait for the last one starts over (`sync/inquiry.rs`). That holds for blocks, headers and repairs.
Only an answer that didn't help makes a replica ask from the root.

**What is left.** The first copies still cost about 12 MB, once. A link on which one answer of 2 MiB takes over 25 s, which is 0.7 Mbit/s beside the chain's own traffic, never drains.
Answers whose size follows the link would end both. That needs a new kind of question, which 0.2.0 can't read, and was not tried.

**What it cost.** A peer that answers late on purpose can put off the next question once for each time that it was asked, by no more than twice the current wait.

**Tests.** `a_narrow_link_is_not_filled_with_copies_of_the_same_blocks` now has 800 kbit/s too, and `an_overdue_answer_is_no_reason_to_fetch_executed_blocks_again` is new.
