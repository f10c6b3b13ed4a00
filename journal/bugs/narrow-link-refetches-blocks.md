# A narrow link filled with copies of the same blocks

**Found** by a model that tested release 0.2.0.

**How it showed.** A validator behind 10 Mbit/s had missed 13 MB of blocks. After 90 s and 302 MB it still lacked them.

**Cause.** An answer of 2 MiB takes 1.7 s there. After 750 ms the question went to another peer, and the first answer was thrown away when it came. Headers, blocks that
damage had taken, and the slices of a long extract were fetched in the same way.

**The fix.** `sync/inquiry.rs` keeps the open questions for the first three. A late answer counts, and the wait is twice what the last answer took. A probe goes ahead of each
question, so a peer that has answered it and nothing else is sending. From then until an answer comes, each question waits twice as long. A dead peer alone lengthens
nothing. The wait for a slice doubles at each attempt that is given up.

**What failed.** At first only the peer asked last could lengthen the wait. At 2 Mbit/s the answers to its probes were queued behind the first copy, so every peer seemed dead, and 80 MB came
for 25. Slices at first shared the wait of other answers, and the short answers between two attempts reset it.

**What it cost.** Peers that answer probes and withhold blocks now cost 0.75, 1.5, 3 s and so on when several are asked in a row, up to 25 s each. Below about 0.7 Mbit/s copies still pile up.

**Tests.** `a_narrow_link_is_not_filled_with_copies_of_the_same_blocks`, `nor_with_copies_of_those_that_damage_has_taken` and
`a_gateway_gets_slices_that_take_its_link_longer_than_a_fetch_may` in the scenarios of `consensus`, and `headers_count_though_they_come_late`.
