# When everyone is slow

**Problem.** A fault run with less than half of its usual CPU failed: with air dark, no unit came home in 30 s. I repeated it by
giving `tessera` 10 cores and the pace meant for 32, with `chimera faults --faults dark --ledger air --fault-ms 5000 --rate 300`.
Figures are single runs, on a machine that was also compiling.

| Step | Sold at home | Most messages a second |
|---|--:|--:|
| solo rounds pass over leaders that are cut off (two runs) | over 30 s | 297,000 |
| timeouts and pace follow the ambient delay (two runs) | 23 s, 17 s | 130,000 |
| complaints, statuses and read rounds stop growing with the square of the validators | 13 s | 60,000 |

My guess had been that leader changes fed on themselves. That was half of it. Counting messages by type showed the rest: every
validator with a waiting read asked for its own new block, complained of it to every other, and each complaint set off an
exchange of statuses. Now all readers ask for the same block, validators take turns to complain, and only a few answer a
follower's complaint with a status.

**The ambient delay** is the lower median of how late the last five peers answered a ping. One slow or lying leader doesn't move
it. I considered the thread's own time on the run queue, which nobody can forge, but it is blind to a congested network and
can't be simulated.

**Doubling** had been the only remedy, and it decayed so slowly that three outages in a row took 1.9, 9.1 and 16.6 s to go solo.
A ballot that decides a block now halves the count of doublings.

**What failed.** Backing off all of a gateway's complaints let a censoring leader serve one entry in four seconds; the simulator
caught it. Only repeats of one complaint back off now.

**Halving went too far.** With a third of `tessera` wiped at a million bookings, on a host that also took back a tenth of the CPU, the
leader changed every two seconds until the run failed. Each short term added a doubling, and its first decided block took it off again.
Now, when leaders that do decide blocks are thrown out one after another, up to three doublings stay until a calm spell.

**Selling at home once took 7.7 s** on `tessera-flat` with the machine to itself, which I had put down to starvation too. It was a joint
ticket, completed from old wishes just after the others had gone solo. They took it for the partner's return and waited out its
fourfold timeout twice. A ticket now ends an outage only for a validator that is wishing for one.
