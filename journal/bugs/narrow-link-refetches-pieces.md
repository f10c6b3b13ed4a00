# A narrow link filled with copies of the same pieces

**Found by** a tester (a model), with `narrow-link-refetches-pieces`, in one run of three.

**How it showed.** Behind 10 Mbit/s, a new gateway hadn't copied the state in three times the time that the link needs.

**Cause.** Eight pieces of up to 2 MiB were asked for at once, and each question was given up after a second. They take 13 s there. So eight more questions went out each second,
and once each piece had been asked for, they were for copies. Four seconds without a piece also ended the download.

| Option | Against |
|---|---|
| A longer wait | Each silent peer costs that much, on every link. |
| The wait that blocks have (`sync/inquiry.rs`) | It is for one question at a time, and a piece of twelve bytes would reset it. |
| Double the wait whenever a question is in vain | After a cut of 30 s, a replica would wait as long again. |

**Fix** (`sync/pieces.rs`). The wait is twice what pieces have been taking, late ones included, and falls by an eighth with each. Before there is a measure, a peer that has answered
the probe ahead of its question, and is late all the same, doubles the wait. Only one question is then open, and one more for each answer. An idle peer takes over
another's piece only if its own came promptly. A gateway's pieces now go in the bulk lane, like a validator's, so that probes and blocks pass them.

**What failed.** The first version passed the script, and made a copy on a fast link far slower. A validator drops a peer's questions once that has had its share of the thread.
Those looked like late pieces, and doubled the wait up to 25 s after every 250 pieces. `snapshot-list-too-large` showed it. A peer answers in order, so a delivery now ends all earlier questions
to that peer. `questions_that_a_prompt_peer_has_dropped_cost_one_wait` took 199 s of its clock before that, and must take under 12.

**Cost.** A ping for each piece. A peer that answers pings and withholds pieces can raise the wait, to 25 s at most. Each refusal halves what was added.

**Test.** `a_narrow_link_is_not_filled_with_copies_of_the_same_pieces`, at 2 to 50 Mbit/s. Without the fix, 126 MB were sent for 42 at 50 Mbit/s.
