# A standing trip changes its suppliers

## The problem

A replacement had to stay in its partition. So swapping a flight for a train meant cancelling the whole trip and booking again, and a rival could take the room in between. A client could book the train alone and cancel the flight's leg, but if it died between the two, the traveler had both.

## Options

`models/changing.py` tries every order of the writes, with gateways that die, an expiry, revocations, amendments, marks and an outage. The form that was built holds in its 266 states.

| Option | Why it was or wasn't chosen |
|---|---|
| One block across both partitions | It needs every old ledger, even the airline that is to go, to share a partition with the railway. Not built. |
| Move the room to the new partition | The hotel would have to share one with the railway, and a booked unit would be in transit. Not built. |
| The gateway books and then cancels, or the reverse | A crash between them leaves both legs or neither, and nobody knows that a change was under way. |
| A held replacement in the old partition, confirmed afterwards | It exists already. But an amendment, a mark, a suspension, a retirement or a lapse ends it or bars its confirmation, perhaps after the train is booked. |
| **An intent: a note on the old booking** | It judges once whether the legs may go, so the finish can't be refused. The booking keeps its key and the legs that stay, and no unit moves. |

The price is that the trip is two bookings afterwards.

## What the model decided

- **A finisher gives the decision up before it drops the intent.** A key without an outcome may still get one. The finisher lacks the request, so a give-up can name a booking by its digest.
- **The decision's digest covers the change.** Otherwise another booking with the same key passes for it.
- **The decision is refused from 30 s before the intent expires.** That is the 15 s after which any gateway finishes a change, and three times the clocks' tolerance.
- **No finish after the expiry.** The account may have relied on the flight by then and cancelled the train. So if the old partition is dark until the expiry, the traveler has both. The other way out would bind an airline beyond its deadline.
- **The old booking reads as `pending`, and can't be replaced.** A replacement would carry the flight off under another key.
- **A revocation of a leg that is to go takes only that leg, until the change fails.** The cancelled flight is the usual reason for a change, and must not take the room with it.

The intent seals where the change is decided with the account's `traveler_key`, so the airline doesn't learn who replaces it.

## A night more

`add` is a kept leg and a new choice at once. The new nights are judged as a sale, and the old ones aren't. The units that it wants depend on the booking, so they are outside the operation's digest, and the gateway only guesses them in order to pull.

## Measurements

`benchmarks/changes` made 1,000 changes from 8 clients on the `small` network with wide-area delays, while a rival bought rooms and seats, and 47 gateways and 13 leaders were killed. This is one run of a debug build on an overloaded machine, before convoys.

| The trip ended with | The client was told | The client vanished |
|---|---|---|
| The room and the train | 549 | 165 |
| The room and the flight | 157 | 129 |
| No room, both legs or neither | 0 | 0 |

Another gateway finished 37 changes. The rival got 181 seats, and no room in 1,417 tries. A change took 0.77 s at the median, and 5.4 s at the 99th percentile. A second run, with convoys and 57 kills, ended with 759 trains, 241 flights and nothing else, at 0.81 and 2.2 s. A third, of a release build of 7ff1fc9e on a machine at a load of 300, had 78 gateways and 18 leaders killed. It ended with 719 trains, 281 flights and nothing else, and each change that had begun had one intent and one finish.

These are milliseconds through each interface, by the rows of `benchmarks/features calls`: medians of nine, on `small` without delays, with a debug build on a busy machine.

| | HTTP | Command | Rust | Python | TypeScript |
|---|--:|--:|--:|--:|--:|
| Book a seat and 3 nights | 15 | 29 | 15 | 19 | 17 |
| Add a night | 15 | 31 | 17 | 17 | 18 |
| Swap the seat for a flight | 37 | 50 | 37 | 37 | 41 |

## What the simulator showed

Two things appeared after its week had passed. A give-up by digest names no pools, so its key was kept for only a week. It now stays, as that of a booking with an unknown pool does, since a key must have one result. And an intent's key can be pruned before its finish's. A repeat then opens nothing, and goes on to the outcomes that remain.

It also found a bug. A gateway that lacked an account's key for a while had a finish without its intent, and showed it in the operator's feed as the booking's state once more.

## Making the judges strict

[A review](review-of-convoys-tests.md) found that the checker let any booking which a change named off every revocation and later deadline, even if the change was refused. It had put such a booking in the class of those that have lost a leg, which it judged less. Now it keeps, for each change, the legs that were to go and the times between which its intent may have been open. A revocation spares the other legs only within those times, and for good only if the change is booked. Bookings that have lost a leg to a cancel are held to both as well.

A refusal may be answered before its intent is dropped, so its time doesn't end that span. A read or a feed does. But an account never reads an open intent's booking as `booked`, so that answer is wrong after any revocation, whatever the times.

Six new forged histories pass the old checker, or a true one fails it. The last came from `record/changes`: a replacement with fewer legs was refused as `marked`, which names a leg of the old booking, and the checker wanted one of the new. It now demands the very leg that has the mark or the deadline.

The simulator now fails an intent that is granted despite a deadline, a ledger's leaving or a lack of overlap, and ties each step's outcome to the command that was sent. Its replacements add pools and drop ledgers. Its gateway had to guess an addition's count as a real one does, since a booking with a wrong guess is put off for ever.

## What testers found

**A removal between the intent and the finish left both legs.** Only the account's gateways carry the word, and a removal took their keys.

| Option | Why it was or wasn't chosen |
|---|---|
| End the intent with the removal | The old partition can't know the decision, so the traveler has both legs or neither. |
| Take a finish from a key that is gone, or on a secret | Validators send such a gateway nothing, so it could neither find an intent nor prove the finish. It needs a second way into consensus. Not built. |
| Hold the removal's import back | That holds up the whole channel, and a thief could go on cancelling. |
| Let every removal keep the keys for an hour | It weakens all removals for the sake of a few. |
| **Keep the keys just where a change needs them** | The account is *parting*: suspended, and every write but a change's steps is put off. Gateways needed no change. |

The keys stay until the finish is settled, since a merge could open the intent again. The new partition never hears of the finish, so there they stay for the decision's margin of 30 s. A rotation acts at once, because the new key can finish.

**An intent was made although its decision couldn't be.** The gateway went by its own replica, which shows nothing of a base chain that has lost its quorum. It now makes one linearizable read of the new partition first, which also finds a key that is taken, a full account and a lack of overlap. That costs a round trip and no commit. If the key is taken after that read, the attempt is `pending`, and the repeat gets the error. A partition that goes dark after the read still locks the trip: a gateway can't know that no other has sent the decision.

**A refusal was answered while its intent was open**, if the old partition was solo or had stalled for 15 s. The client's next change was then refused for good as `replacement_open`. The answer is now `pending` until the intent is dropped.

**A restored finish had no holds.** A recovery's lists had holds only for bookings. They now have a finish's too.

**A repeat with a short `wait_ms` was `pending` for ever**, since each attempt went through all three commits again. A repeat now waits for the run that its gateway has under way, and an outcome that nobody waited for is kept for 15 s.
