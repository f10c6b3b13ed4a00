# Catching up never ended on a link of under 1 Mbit/s

**Found** by a model that tested gateways, with `narrow-link-gateway-never-catches-up`. [An earlier fix](narrow-link-refetches-blocks.md) had only moved the limit.

**How it showed.** A new gateway stood at one height for minutes while its link stayed full.

**Cause.** A replica saw only whole messages, so it couldn't tell a peer that withholds an answer from one whose answer takes long. Its wait therefore had a limit, of 25 s. Where 2 MiB take longer,
each question added a copy before the last had come. Peers were also asked again while they were still sending, and their old answers were taken for new ones. Once all had been passed over, a validator asked itself.

**Fix.** The transport says from whom a frame is arriving. While the awaited answer does, the wait has no limit, and grows each time that another peer is tried (`sync/leeway.rs`).
That holds for blocks, slices, headers, repairs and pieces. A peer that is still answering isn't asked for blocks again. No message has changed.
A gateway that heard no whole message for 5 s had also called itself ready, though it lacked blocks. An arriving one now counts.

**What failed.**

- Any prompt answer ends the long wait, or slow peers could raise it without end while a block is sought that nobody has. Beside a stale source, that put nine copies of each answer on the link: height 25 of 98 after 42 minutes.
  So an empty answer doesn't count while the replica lacks a block that correct validators have decided.
- That alone passed the scenarios, but not on real processes behind 0.3 Mbit/s with a queue of 1.7 s. Two lost TCP segments outlasted the 10 s after which a connection breaks, and 15 breaks in 15 minutes lost most answers.
  That limit now follows round trips of over 320 ms, up to a minute.
- Smaller answers weren't built. One block or piece can have 2 MiB, and 0.2.0 can't read a new kind of question.

**Cost.** Finding the link's speed still takes 5 to 12 MB of copies, once. Faulty peers that send their answers a byte at a time, and are asked in a row, cost about 1, 5, 20 and 65 s,
and each further one twice the last. Those that send nothing cost what they did. A link must still carry more than the chain's own traffic.

**What is left.** Real links waste far more than simulated ones, for a reason that wasn't traced. Behind 0.3 Mbit/s a gateway took 19 minutes and 44 MB for a state of 11 MB. Behind 1 Mbit/s, with 20 bookings a second
going on, it was gaining at twice the chain's pace, but hadn't finished within the script's 440 s. A second run, with more time, ended after 405 s and 51 MB.

**Tests.** `blocks_are_fetched_over_a_link_on_which_one_answer_takes_over_a_minute` and the next three in the scenarios of `consensus`, and `a_frame_counts_as_arriving_from_its_first_bytes_to_its_last`
and `the_stream_may_be_silent_for_longer_only_behind_a_long_queue` in `net`.
