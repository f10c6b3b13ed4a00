# Sweeps: upkeep in convoys

## The problem

[The queue of upkeep](upkeep.md) was made for partitions with leaders of their own. With convoys on, `benchmarks/many-partitions --partitions 400` showed what it then did:

- A rule took 11 to 16 s. A shift kept its place for 850 ms, nearly all of it waiting for the list of tips.
- A restart of all processes cost an election in every partition, and 165 ms of CPU for each.
- After a lost disk, bystanders twice waited for 52 s.

## What each change gains alone

The laboratory is `tests/scenarios/storms.rs`, which now runs the engine: 300 partitions, and six processes of one core each. Each row switches one change off. CPU is that of all six over 40 s, and includes the bystander's convoys.

| Without | Event | CPU, s | Until the last block, s | Bystander's longest wait, s |
|---|---|--:|--:|--:|
| Nothing | News | 10.3 | 1.0 | 0.09 |
| | A handover | 15.9 | 2.9 | 0.32 |
| | A restart of all | 18.3 | 0.2 | 0.49 |
| | A lost disk | 23.3 | 6.5 | 0.18 |
| | The captain's lost disk | 24.3 | 7.4 | 0.89 |
| A shift ends with its convoy's decision | News | 10.7 | 7.9 | 0.06 |
| Eight such shifts count as one | News | 11.0 | 1.7 | 0.07 |
| | A handover | 17.7 | 4.5 | 0.15 |
| They begin together | A handover | 16.5 | 2.8 | 0.32 |
| They step at each tick, and have no quick timer | A handover | 16.6 | 2.9 | 0.32 |
| A restarted validator votes on in a lent ballot | A restart of all | 121.6 | 25.5 | 1.48 |
| A marker waits until a quorum is known to vote without it | A restart of all | 23.6 | 4.3 | 0.87 |
| A leaf carries up to 24 empty blocks | A lost disk | 71.0 | 20.8 | 0.28 |
| A restarted captain builds only once it is up to date | The captain's lost disk | 178.6 | over 40 | 11.8 |

Beginning together and the steps gain under 5% here, where a convoy has only two lists. The first was added after a real run had sent 4,700 convoys, with the bystanders', during 2,000 blocks of news. The second gains nothing that has been shown.

Sitting out the last rank was a voting rule. `models/rejoining.py` shows that the latest disk is safe without it, and that an old one forks with it too. A validator that is restored whole, and needed for a quorum, may now sign twice where a new ballot would have hidden that. The rule stays where a term's own leader must be replaced anyway.

These have a test, but no figure of their own:

- A captain ended all due holds in one beat, since it built before its replica had asked for a shift.
- A worker has separate turns for partitions in use. A change of validators calls the roll in every partition, and a booking of the same account stood behind that. It also has turns for those that a client awaits, which no test covers. Nor does any cover that one list's sync no longer holds up later lists.
- No replica catches up unasked while logs are still being opened, and a client goes before the reads of a gateway that is catching up.

## On real processes

These are single runs with the profile `quick`, with data in memory and counters added for turns. The six cores were shared with compilers and tests, at a load average of 15 to 60. *Before* is without convoys, on a busier machine.

| Partitions | Event | `apart`: p99 and longest wait, s | Before | Over after, s | Validators' CPU, s |
|--:|---|--:|--:|--:|--:|
| 2,000 | A rule | 0.16, 0.17 | 0.41 | 20 | 50 |
| 2,000 | A change of weight | 0.56, 0.73 | 4.5 | 27 | 100 |
| 2,000 | One validator's restart | 0.17, 0.24 | | 29 | 77 |
| 2,000 | A restart of all | 18, 19 | 71 | 64 | 208 |
| 500 | A restart of all | 3.5, 3.9 | | 17 | 62 |
| 500 | A dark ledger, with a hold in each partition | 0.17, 0.21 | | about 60 | 193 |
| 500 | Its return | 0.29, 0.35 | | 39 | 146 |
| 500 | A lost disk | 13, 15 | | 119 | 295 |

The aims were 1 s, 5 s after a restart of all, 30 s for each event, and 20 s for the lost disk. The histories passed their checks, but the run with 500 partitions' restart and lost disk was ended before its check. It also had a dark ledger, at a load of 150, where `apart` waited 0.82 s. Solo rounds and merges still take an election in each partition.

**The restart misses.** An earlier build gave 2.5 s and 34 s at 2,000 partitions. In the last run voters refused blocks as too old, probably those that the kill had left undecided. That isn't traced. A process also sends about 14 statuses for each partition, where 8 would do.

**The lost disk misses, and the laboratory doesn't show why.** The hub's leader changed every ten seconds. Voters then refused 611 blocks as of another chain, and 269 as beyond the window, and 4,257 calls for a leader followed. Each partition was padded twice. The guesses, in the order in which to try them:

- A new captain counts the report of a validator that is still rejoining, so the voters that it has heard may be no quorum.
- A voter that has missed a list of tips could verify the decision that it has, in place of refusing.
- A validator's sides begin as its base chains catch up, so its markers come in different blocks.

## Padded twice

Later runs gave other figures. After a restart of all processes with 2,000 partitions, `apart` waited at most 3.7, 3.6 and 3.3 s, and all was over after 27 to 31 s. Nothing was changed for that. A fourth run gave 7.3 s, and only that one had calls for another leader because blocks were too old, as the run with 19 s had. So the aim of 5 s is missed when that happens, and why those blocks get old is still not traced.

After a lost disk, three partitions in four had grown by 130 blocks or more, and hardly any by between 70 and 130. The third guess above was wrong, since the validator's refusals showed that it had rejoined all ledgers before the second window ended. Its one worker is full, so it sees its marker late and repeats it. The leader ordered the repeat and padded again, which made the validator later still.

| Option | Why not |
|---|---|
| The validator repeats less often | No interval is long enough for a full worker, and a marker that was really lost would wait as long. |
| The leader drops a repeat | A validator that has caught up by a snapshot never sees the first, and would wait for ever. |
| **The leader orders a repeat, and pads once for each nonce** | Chosen. A validator that has seen two and still waits sends a new nonce. Voters allow as many empty blocks as before, so no voting rule changes. |

These are runs of `benchmarks/many-partitions --partitions 500 disk`, with the profile `quick`. The two builds ran side by side, each on six cores that compilers also used, at a load average of about 130. The last row of each is a second loss in the network of the row above. Every history passed.

| | Blocks | Over after, s | Validators' CPU, s | `apart`'s longest wait, s | Calls for another leader |
|---|--:|--:|--:|--:|--:|
| Before | 51,731 | 37 | 108 | 5.1 | 694 |
| | 45,980 | 61 | 132 | 7.2 | 780 |
| | 44,393 | 36 | 106 | 1.7 | 3,467 |
| Once for each nonce | 33,920 | 22 | 65 | 2.3 | 39 |
| | 34,082 | 40 | 91 | 2.4 | 50 |
| | 34,095 | 27 | 74 | 1.3 | 1,606 |

The aim of 20 s is still missed. The returning validator's worker sets the pace, and two fifths of its time is BLS, since it verifies every decision and opening. Nearly all calls in the last row were for a missing verdict, which isn't traced.

## The wrong guesses

- **That a wider room alone would help a restart.** Bystanders then waited 15 and 26 s. Markers made blocks in every partition, and the room's floor grew with the replicas that were awake, which were the backlog itself.
- **That the wait after a start was for logs.** The bystander's log was open after 3 s. Its replica then stood behind hundreds of first visits, at each step.

## Sixteen thousand partitions

With one validator, 15,900 logs were open after 22 s, at 750 a second. A booking waited up to 17 s, since its partition or another that it needed stood behind the gateway's reads. That order is changed, and wasn't measured again.
Of those partitions 15,400 were only stocked, and so solo. Each still needs a new round after a restart, at 30 to 70 a second. A solo ballot that is idle could put that off until it has work.

A stocked opening took 30 ms of the validator's CPU up to 2,500 partitions and 48 up to 12,500, and 20 and 31 of the gateway's. A first booking no longer lists all partitions, which had been 27% of a gateway's CPU at 6,000. Its gain wasn't measured.
