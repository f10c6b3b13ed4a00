# Taking turns in the leader's queue

## The problem

The queue was first come, first served, and bounded in bytes. An account that sent 3.7 MB a second of costly bookings took another's
median from 141 ms to 5.1 s. The aim is that a flood costs a well-behaved account under 20% of its p99.

## What each step gained

These are runs of `chimera-wansim` on `tessera` at 25,000 bookings a second. One flood is a million ordinary bookings a second, and the
other is few bytes with the most work. Without a flood, p50 and p99 are 243 and 306 ms. Each figure is from one run.

| | Flood of bookings | Flood of work |
|---|--:|--:|
| Fair turns only | 1,400 / 2,531 | 1,981 / 5,263 |
| And a rate of 200,000 units a second, with batches of at most 32,000 | 969 / 1,771 | 2,890 / 4,971 |
| And a queue of 250,000 units while that rate applies | 256 / 339 | 263 / 349 |
| The same at 400,000 | 259 / 335 | 282 / 380 |
| **The same from 300,000, rising while polkas are prompt** | 259 / 331 | 269 / 359 |

I thought that fair turns were the whole fix, and the scenario with free CPU agreed. On machines with costs, the light account was in
every next block and still waited seconds, because every block was full and every validator saturated. Leaders were replaced four to
six times as well.

Then I thought that a rate was the rest. It hardly helped: the leader went on screening two seconds of work that it would never order,
again whenever that expired. Only with a short queue did the rate pay. That simulator has no rations, so a real leader would have spent
at most half of its time so.

A fixed rate of 200,000 is best for the light account, but anybody's trickle would then hold a large marketplace to 16,000 bookings a
second in a partition. The rising rate costs up to 10 ms more, and gives idle machines to whoever wants them.

With blocks every 12 ms, three later runs had a p99 of 293 without a flood, 318 to 328 with the bookings, and 337 to 355 with the work.
The worst of those is 21% more, and so misses the aim. The leader changed once in that run.

## Complaints

An account can complain of more than any leader can order, and of a different batch to each validator. With no excuse, that deposes
every leader. If any of the account's batches excused the leader, a censor could leave out its confirmations for good. So complained
batches get their own turns, one lane for each validator, and the excuse lasts for as much of the account's work as a fair queue could
put ahead. For an ordinary batch that is at most a few timeouts, and only while the account gets 15,000 units in each.

Turns go by who sent a batch, not by who signed it. Otherwise a rival could use up an account's turns by replaying its old batches.
