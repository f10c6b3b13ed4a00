# The judge of floods didn't know when its victim was in a leader's queue

**Who found it.** One model found the false accusation in a sweep of seeds, and another read the gap in the code.

**How it showed.** At 59b7777f, seed 1181 failed with "P7: a batch waited for 3 of another account's". Later commits give that seed another run.
Apart from that, once a victim had been sealed again, nothing after its backlog's last block was judged, whether or not it had been turned away.

**Cause.** The judge was wrong both times. In seed 1181 the victim reached the next leader at 28.96 s, behind 18 costly batches of its own gateway. Blocks were slow, and seven of those had been ordered when
the rest expired at 33.96 s, since a leader keeps an entry for 5 s. A gateway repeats nothing while its older entries are being ordered, so it offered them again at 34.74 s.
The flood had come half a second later and so lasted longer. The judge counted those of its batches that were ordered in between, although the victim wasn't in the queue.

**Fix.** `crates/sim/src/queueing.rs` follows what each validator is offered. Only behind a backlog, a block is excused if the victim's 5 s at its maker had run out, and it hadn't been offered since.
The excuse for a victim that was sealed again now needs each offer to have met enough batches to fill the account's room. A leader that orders the victim without a further offer had it all along, and loses either excuse.

**Tests.** That file's unit tests, and these runs of 59b7777f under both judges. All but the first went straight to the floods.

| Runs | Failed before | Fail now |
|---|--:|--:|
| Seed 1181 | 1 | 0 |
| Planted: the leader holds a victim with a backlog for 4 s, and the victim counts as sealed again | 2 of 48 | 6 of 48 |
| Planted: a new leader is first come, first served | 11 of 48 | 11 of 48 |
| Planted: light entries expire after 0.3 s | 2 of 48 | 2 of 48 |
| Nothing planted | not run | 0 of 1,500 |

**Cost.** The product is unchanged, and so is each seed's run. The room is worked out from the offers, so it is an upper bound.

**What is left.** One of 2,000 more such runs failed under both judges, with no backlog. A merge made both the victim and the flood stale, and the leader ordered the stale flood before the victim was sealed again.
By the trace and the code, it had dropped the victim because it screens a complaint again, which it doesn't do for the rest of its queue. That was another false accusation, which was [mended later](judges-accuse-two-seeds.md).
