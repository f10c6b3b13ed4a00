# Changing leaders quickly

**Problem.** When a leader fails, the wait is the time to notice, a round trip for the ticket, a round trip for the reports, and
then a whole block. Bundles on their way to the old leader also wait until their gateway hears of the new one.

Single runs of `holiday` at 25,000/s on `tessera`, 12 to 14 s long with the fault in the middle, so the fault sets p99. Times in ms.

| Step | Killed: gap, p99 | Paused: gap, p99 | Region cut: gap, p99 |
|---|--:|--:|--:|
| blocks 32 ms apart | 389, 704 | | 1,291, 2,083 |
| reserves join their hub's wish | | 534, 1,021 | 1,225, 1,999 |
| the three changes below | 245, 542 | 536, 728 | 1,100, 1,418 |

- **No reports after a leader that simply stopped.** Safety never rested on them, since acceptors check their own locks. A correct
  leader's last block extends every lock, so its successor proposes that at once, and the blocks in flight survive. After a faulty
  leader the guess can cost one more ballot.
- **Gateways send to the successor** as soon as the leader's connection breaks.
- **Silence is 300 ms** once a leader is under way. Replacing a leader costs about as much, so a false alarm loses little.

**What failed.** On separate machines, cutting off the leaders' region stopped a partition for 11.6 s. Five leaders in a row were
in that region, because the turn that was anyone's could fall there too, and so the partition went solo. The next leader then
sent its blocks for Europe through the hub that it had inherited in the dead region. Now no more than two terms in a row share a
region, and a hub feeds another only while it is voting.

## Losing the leader's region

**Problem.** With blocks twice as frequent, cutting off the leader's region took 1.9 s, against a target of 1.5. I had blamed the
lack of CPU. The logs of one cut, merged by time, showed four causes, and only the last is that.

| Cause | Change |
|---|---|
| The next term's leader was in the same region, so a whole term was wasted. | When blocks are late, validators ping the next three leaders, and wish for the first that answers. |
| The new leader chose hubs that were gone, and let the reserves rest with a fifth of the voters missing. | It doubts its predecessor's region until it hears from it, and counts that weight as lost. |
| One validator led all four joint partitions, so they all changed at once. | Each partition has another first leader, and an idle one waits 1.5 s. |
| The first block brought every validator several pairings in the same instant. | After a leader that simply stopped, it carries only the ticket. |

The builds before and after the first, second and last of these, in turn on Zen 3, with the fault 6 s into 12 s at 25,000/s:

| | Before: gap | p99 | After: gap | p99 |
|---|--:|--:|--:|--:|
| Leader killed | 827, 861, 674 | 972, 1,072, 929 | 676, 428, 489 | 876, 700, 813 |
| Its region cut off | 2,832, 1,823, 1,884 | 3,086, 1,956, 2,072 | 1,101, 862, 1,893 | 1,338, 1,298, 1,430 |

The 1,893 was on a base chain. Two faults that could explain it were fixed afterwards: answers from before a false alarm still counted as
signs of life, and a gateway kept asking a hub that it had never heard. [Performance](figures-up-to-0.5.0.md#faults) has the current figures.

## Nearly a third falls silent

**Problem.** A fault run paused 57 of `tessera`'s validators, just under a third of each ledger, and `air+hotel+rail` made no bundle for
30 s. Killing as many cost 0.4 s, so the trouble was silence. With no weight to spare, every live validator must vote on the same block.

`chimera faults --network tessera --wan --faults pause,cut --rate 300 --fault-ms 5000 --seed 3` repeats it. Gaps are of the seven rounds with 40
to 78 victims.

| Step | Longest gaps, s |
|---|---|
| Hubs are chosen among those heard lately; a retried block's quorums go to everyone; a solo ledger passes over silent leaders | 2.6 to 8.0, and a stall in the next run |
| Silent reserves count as lost, and a retry wakes all who rest | 2.1 to 4.3 |

I was sure that it was the hubs, and it was not. Printing who hadn't voted at each retry showed the leader letting up to eleven reserves
rest. It had counted the missing voters, and woken reserves in their place that were paused too. So only its retries ever made a quorum. A
resting validator pings the leader every second, which is how the leader now knows.

The tester's next seed (18, with `--wide`) still had a gap of 26 s, in a cut of 33.2% of every ledger. Its eight rounds gave:

| Step | Longest gaps, s |
|---|---|
| As above (two runs) | 0.7 to 26.1; 0.8 to 12.6 |
| Blocks are fetched from a peer that was just heard, since each silent one cost 750 ms | 0.8 to 2.8, and then a stall |
| A peer that is hailed in vain stays gone | 0.5 to 2.6, and one of 8.9 |

A silent leader used to get the benefit of the doubt every three seconds. So grievances lapsed, wishes started over, and the live validators were
seldom all wishing for one ballot at once. Always fetching from those just heard made two scenarios slower, so it is done only after an
unanswered request. What is left is the ticket: it needs a wish from every live validator, and each has to find its own reason.

## After an outage

**Problem.** The tester's logs of `dark-rush` showed the leader of the merge thrown out within a second, in half of the merges, as "gone too". It had been dark itself, and
the hails that it had missed still counted against it. Now they count from the start of such a term.

Three runs of three rushes for each build, in turn, without link-time optimization and on a slow host:

| | Back to normal after healing, s |
|---|---|
| Before | 5.0, 7.9, 6.1; 6.5, 9.7, 17.7; 11.0, 8.2, 6.5 |
| After | 6.4, 6.6, 7.0; 2.5, 3.9, 3.4; 4.3, 6.7, 4.7 |

The logs of the 17.7 s are probably what the lost ones of an earlier 31 s would have shown. Validators were seeing tickets up to 0.7 s after each other, and four leaders in a row
were thrown out after 2 to 6 s, mostly for an ignored entry. I take it that each was working through the rush's backlog on a saturated machine. [False alarms of silence](rejoining.md)
now count, but ignored entries are judged as before.

## An aggregator that fails with its leader

The timed simulator's test of losing a third of equal validators, on links that reorder, failed after changes that moved its timing. Its seed passes over the leader's successor, and loses an aggregator too. It showed two defects.

| Build | Terms entered | Longest wait, ms |
|---|--:|--:|
| As it was | 2 | 1,488 |
| A certificate isn't sent once the same turn has brought a later one | 1 | 1,514 |
| Before its first block, a new leader also replaces an aggregator whose neighbour has been heard well after it | 1 | 1,120 |

Two other seeds that lose the leader were unchanged, at 1,200 and 1,095 ms. A passed-over term can still be entered if its certificate forms in an earlier turn.
