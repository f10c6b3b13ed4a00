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

## A replica's own stalls

With the pacemaker in place, `chimera faults --wan --loss 1 --wide --seed 779001` stalled for 35 s through ten terms at a load of 200. It
failed again at once at the lowest priority on four busy cores. The logs had every reason in turn: silent, slow, nothing decided, and
handoffs by leaders that took themselves for deaf. All of the margin's measures were of *other* processes, and each could grow only
after a leader had been misjudged.

I had turned down the thread's own delay above, as something that can't be simulated. That was wrong: a replica knows when it asked for
its next turn, and so how late that turn is. `chimera-wansim --stall-ms N` now stops each thread about once a second, for N/64 to N ms.
These are means of six runs of 60 s on `small`, as terms / longest gap in seconds.

| Stalls | Before | Own stalls count | Blocks that are too old end the view |
|---|--:|--:|--:|
| Each thread, up to 0.5 s | 3.8 / 0.9 | 2.7 / 1.0 | the same |
| Each thread, up to 2 s | 16.0 / 3.7 | 3.7 / 3.4 | the same |
| Each thread, up to 6 s | 18.8 / 16.9 | 5.7 / 14.7 | 5.8 / 14.7 |
| All threads together, up to 6 s | 1.8 / 5.3 | 1.3 / 10.0 | 1.7 / 5.4 |
| All disks together, up to 0.5 s | 10.5 / 0.5 | 0 / 0.5 | the same |
| All disks together, up to 2 s | 54.8 / 1.9 | 0 / 1.9 | the same |
| All disks together, up to 6 s | 101.5 / 5.3 | 0 / 5.3 | the same |

- **The disk was the worst,** which I hadn't guessed. Threads run on and heartbeats come, so no measure moved, while every leader in turn
  heard no votes. A vote that waits for its sync now counts as a stall while it waits.
- **Patience alone made one case worse.** After a pause of over 5 s the blocks in flight are too old to vote for, and only a new leader's
  will do. The longer deadline put that off for 10 s, so that refusal now ends the view after the plain deadline.
- **The gaps barely shrink,** because a quorum of four needs three running threads at each of four steps. What goes is the churn, whose
  cost in CPU the simulator's stalls leave out. The first few stalls still depose a leader, since each may only triple the margin.

Three more causes were in those logs, and needed no starvation at all.

- **A leader without a quorum took itself for deaf.** Those who had voted on every proposal had no more to say, and counted as unheard.
- **One stall made a leader slow.** It delayed three probes at once, and answers from before its term counted too.
- **Two of four shared validators restarted.** Hotel needs them, so they trusted their logs for it. Air doesn't, so there they waited for
  their marker, which takes a solo round. But their hotel votes certified the next term at once, in which they couldn't vote, and air was
  pulled out of its round again and again. They now ask for no term until they could vote in it. In the simulator, an outage of 2 s had made
  bundles wait 6.1 s through five views, and now 3.6 s through two.
