# Replays held up an account, and an operator had correct leaders replaced

**Found** by a model that read [an earlier fix](account-deposes-leaders.md), and shown by tests. The third way below was found during this fix.

**How it showed.**

- A leader ran a costly batch of an account again, ahead of one with an earlier date. That one was put off, and validators didn't blame the leader.
- An operator sent a costly batch and another. Validators took the first for a replay, and replaced the correct leader.
- A leader that leaves a batch out is excused while it orders the author's other work. Replays counted as such work, and so did batches that anybody had signed in the author's name.
  With 145 validators, by arithmetic, that kept a batch of 125 bookings out for 25 s.

**Cause.** Nothing told a replay from a new batch, so each rule had to choose whom to suspect.

**Fix.** Under rules 3 the state remembers each author's recent batches, in three generations of 10 s, and the latest date among those that it has forgotten. New batches have a share of the block
to themselves, and only they excuse a leader for leaving a new one out. A leader queues the others apart, so that an account can't use them to take that excuse from it. Admission goes by two generations, so what it calls new
still is after a wait in the queue. No leader is blamed for a batch that is put off, so the rule of newest first has gone, with the second execution that it took. Operators' batches and pulls are dated too.

| Way, weighed but not built | Against |
|---|---|
| Only a batch with the latest date so far is new | The leader holds one back until a later one has run. |
| Remember only costly batches | A cheap batch becomes costly as a repeat, since it then reads its records. |
| Validators remember batches outside the state, and blame the leader | Restarted ones disagree with the rest, and each faulty leader still gets one go. |
| A batch is new only for some seconds after its date | The first write on a quiet partition never is. |

**Cost.** An insertion in a tree for each batch, and 8 bytes in a snapshot for each batch of the last 30 s. Throughput wasn't measured. Each new batch counts 512 bytes more toward the quota.
An author that sends over 16,384 batches in 10 s of the chain's time has replays of the rest taken for new, for up to 30 s. Rules 2 are as they were.

**Tests.** `a_replay_of_any_age_puts_no_new_batch_off` and `an_author_that_sends_too_much_has_no_leader_blamed` in `inventory/tests/inventory/costs.rs`, and
`replays_excuse_a_leader_only_for_what_may_be_one_too` and the next in `consensus/src/mempool/tests.rs`.
