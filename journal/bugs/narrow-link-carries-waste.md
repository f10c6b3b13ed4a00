# Catching up on a narrow link moves four times the state

This bug is open.

**Found** by a model that had made [catching up end at all](catching-up-needs-a-megabit.md) on such a link.

**How it shows.** A new gateway behind 1 Mbit/s copies a state of 11 MB while 20 bookings a second go on. The link needs 141 s for that. Four runs took 342 to 427 s, and 43 to 53 MB.

**Cause.** There is no single one. A trace of every message and packet in the quickest run gave this:

| MB | What |
|--:|---|
| 11.6 | Answers with blocks that it asked for once. |
| 6.9 | Three more copies of the first answer. Other peers were asked after 1, 6 and 27 s, since only that tells a narrow link from a slow peer, and an answer can't be taken back. |
| 10.1 | Proposals of new blocks. There were 8,100 for about 6,200 blocks, and 2,500 of the blocks after the state were fetched too. |
| 3.1 | Decisions, heartbeats and statuses. |
| 11 | The transport's spares and the packets' headers. Each short message was queued two or three times. |

The last three grow with the time that it takes, so each waste adds to the others.

**What was tried**, in one run each.

| Attempt | Result |
|---|---|
| No spares while a link counts as congested | 400 s and 50 MB. The transport's share halved, but more answers and proposals came twice. |
| A gateway that is over 256 blocks behind in every ledger asks for no proposals | 207 s and 26 MB. |

The second was not kept. Without proposals a gateway gains only 2 MiB for each round trip, which is 14 MB/s at 150 ms. By that arithmetic a far gateway would never catch up with a partition that is busier, whereas now it
keeps the proposals and fetches only what lies before them. That was not measured, but it would trade a slow start for a stall. It needs a sign that the link is the limit, which a slow or faulty source can't fake.
A question that names the answer's size would end the copies, but 0.2.0 can't read one.

**Test.** `a_gateway_catches_up_over_a_megabit_in_little_more_time_than_the_link_needs` in the scenarios of `consensus` is expected to fail. It shows the copies of the first answer, on an idle chain and without the transport.
