# A starved network committed nothing

**Found** by a model that tested release 0.2.0, with `one-core-stops-bookings`.

**How it showed.** 24 validators and five gateways, with seven partitions, were pinned to one core. Most partitions then committed nothing for 45 s. They recovered when the CPU returned.

**Cause.** Blocks were a small part of the work. Before the pinning, five bookings a second took three cores, mostly for what is done at a fixed rate, and lateness only brought more of that. Of 214,000
messages in those 45 s, 3% were proposals and votes on them. 61,000 were probes and their answers, 50,000 roll calls, 41,000 timeout votes and their sums, and 28,000 statuses. The scheduler shares the core
evenly, so while 200 threads were busy with those, a leader got 5 ms a second. Three things made it worse:

- Each collector showed the same timeout votes once a second, and a validator that followed them paid a pairing and a signature for each showing. That was 18% of all the time.
- A collector forgot a timeout vote after 1.5 s, which was less than a turn.
- A gateway repeated every waiting batch at a fixed rate, and a leader added a block in every turn, so queues grew until blocks arrived too old for a vote.

**Fix.** The failure detector has one factor, the *slowdown*, of up to 16. It follows the lateness of the replica's own turns and of its peers' answers, and one pause doesn't raise it. Heartbeats, probes, statuses,
renewals, looks at the timeouts, repeated timeout votes and unasked roll calls are that many times rarer, and what they keep alive lasts as much longer. A slowed leader adds no block while one is overdue. Members allow a leader
the silence that the margin in its heartbeats asks for, up to 8 s. A faulty one gains nothing by that, since it could already call itself dormant, and the deadline for progress is as it was.
At any speed, a timeout vote is signed once, others' are verified once for each repeat, and a batch's repeats back off. No message or voting rule has changed.

**What was tried.** These are runs of the script, on a machine with much other work.

| Program | Partitions of 7 that waited over 30 s | Longest wait, s |
|---|---|---|
| Before | 7, 3, 6, 5, 7, 7 | the whole run |
| Eight late turns in a row count as one stall (dropped) | 7, 7 | |
| Slowed by own turns and the ambient delay alike, in units of 150 ms | 4 | the whole run |
| The ambient delay counts threefold | 0 | 20 |
| Units of 100 ms; roll calls and steps are slowed too, a successor gets longer, and a slowed leader doesn't take itself for deaf | 0, 0, 0, 0 | 9, 10, 17, 14 |

One more run of the old program, on an idle machine, had waits of 20 to 25 s. The median is now about 2 s. The simulator's new fault `starve` gave these, with `--slowness 50 --rate 20 --seconds 40` and two seeds.

| Program | Median, s | Terms | Unfinished |
|---|---|---|---|
| Before | 15.6, 11.3 | 10, 9 | 157, 97 |
| Slowed by own turns alone | 23.1, 21.9 | 8, 9 | 0, 2 |
| By peers' answers too | 2.2, 2.0 | 5, 4 | 0, 0 |
| As it is now | 1.6, 1.4 | 4, 3 | 0, 0 |

- **Patience alone fails,** and so do own turns alone: those who swamp a leader have little to do themselves.
- **Adding the leader's margin to its promise** hid its stalls from its members, and slow blocks stopped committing. It is now only a floor under their margin.
- **A leader took its own rarer heartbeats for late ones,** and handed off during imports over narrow links. An existing test caught that.
- **Fewer blocks slowed a rejoin,** which needs 64 heights. With every turn 500 ms late it took 37 s. A slowed leader now sends more empty blocks with each vote, and it takes 12 s.

**Cost.** After long starvation the slowdown takes about 50 s to fade, and a failure meanwhile is noticed later. Members on 0.2.0 take a slowed leader's pauses for stalls. A simulated host at six times the peak rate orders about 7%
less. With a tenth of its speed at the peak rate it changed its leader once where it hadn't, and its longest gap was 6 to 7 s in place of 3 to 4. With a third of its speed, waits halved.

**What is left.** The first seconds still cost a few leaders, since the slowdown only triples at each step. A block must reach its voters within 5 s, so there is still a speed at which little commits: on `small`
that was a four-hundredth. Separate machines with a tenth of their speed at the peak rate commit, but with gaps of 9 s and six terms in 25 s, much as before.

`chimera faults --wan --loss 1 --wide` still misses its 30 s when it is short of CPU: with seeds 801001 and 801002 at a load of 190 to 380, and with 801001 on four shared cores, as the old program does. No promise but that was broken, and 801001 passed at a load of about 100.
In the run that was read, blocks came every few seconds with about 70 operations each, and a backlog grew. A profile on two cores was flat. So that is probably a load beyond the capacity, which gateways admit because their
permits count work and not waiting time. No fix was tried for it.

**Tests.** `validators_with_a_fiftieth_of_their_speed_settle_on_a_leader_and_commit_everything` in `wansim`, `a_restarted_validator_soon_votes_again_although_every_turn_is_late`, and two in `peers`.
