# A rush on shared pools got no outcomes

- **Found by** a tester (a model), with `shared-rush-gets-no-answers`.
- **Causes.** There were three.
  1. Tasks queued anew at each step and were dropped after 6 s, so all died just before their end.
  2. Every arriving booking was advised and planned on the partition's thread, with no limit, and only then turned away for lack of room. With 15,000 repeats a second that took most of the thread, and tasks got 5 ms between two such batches.
  3. The room for bookings that pull had no shares, unlike every other gate, so a light connection was turned away too.
- **Fix.** What has been begun goes first, the oldest first. New bookings wait unplanned, and their connections take turns. One that has waited 2 s while more keep coming is turned away. Each connection has a share of the room.
- **What each part gave**, in one run each of a development build on a machine at twice its capacity:

  | | Outcomes of 48,000 | Unrelated bookings of 40 |
  |---|--:|--:|
  | Oldest first alone | 5,074 and 8,844 | 2 |
  | With newcomers' turns and shares | 30,464 | 40 |
  | Turning late newcomers away | 41,017 | 40 |

  Without the last, the queue outlasted `wait_ms`, and bookings were served for clients that had gone.
- **Wrong guess.** The scan of all tasks at each block was suspected, and hardly shows in a profile. It now goes by the clock alone.
- **Tests.** The unit tests of `pulls/agenda.rs`, and `a_client_that_fills_the_room_aside_leaves_the_others_their_shares`.
- **Cost.** While a connection has newcomers waiting, its other bookings of shared or capped pools queue with them, even if their units are in place. Those of other pools don't. The room for bookings that pull can be twice as large.
