# The seeds of 0.6.0

The aim was 10,000 fresh seeds after the last change to consensus or execution, most of them with convoys.

## The last sweep

| Code | Run | Passed | Of those, with convoys | Failed |
|---|--:|--:|--:|--:|
| 8d17e361 | 10,100 | 10,095 | 8,356 | 5 |

Three of the five failed for a judge, and pass with its mend. Two still fail.

**Seeds 5910974910924975 and 400005862 failed for a gap in a judge.** In the first, a Byzantine validator had one `move --all` replayed in about 60 solo blocks. The quota charges each batch its declared work, as in 0.5.0, and the judge's estimate of the charge left that out. Replays aren't essential, so they can't use up what is kept for bringing units home. The estimate now adds that work, which raises its bound by as much, and both seeds pass. A model that didn't write that change has reviewed it. The sweep's build has the old judge.

**Seed 844426403878829 still fails, and lost nothing.** The judge of disks found height 0 of 35 on a validator that had been wiped, had begun a new log after a handover, and was then damaged. The simulator withholds the archive of handovers from such a process, as in [an earlier case](bugs/disk-judge-withholds-the-archive.md). With that archive, which a node always starts from, the same disk gives height 35. Why the running replica had come by the handover without it, and didn't log it, isn't traced, so this is a [known issue](../docs/known-issues.md#waste).

**Seed 3377704415504186 failed for a gap in the judge of `max_units`.** A replacement kept a unit of a pool that had been retired, and added one. The manual says that such a unit stops counting, and the judge counted it among the least that the account holds. It now leaves that out, and the seed passes.

**Seed 1125900843721308 still fails, and leaked nothing.** The judge of P8 saw an aggregator send the sum of a validator set that none of that convoy's leaves has. The first guess was that it had only sent that to itself. Excusing that moved the failure to the next peer, so it was undone.
The trace shows that the captain gave one number to two convoys, 35 s apart and with a restart between them. Numbers come from its clock, which must have gone back. The judge's register still had the first convoy's leaf, and the sum was right for the second.
The register should forget a number that is used again. That isn't written, so this is a [known issue](../docs/known-issues.md#clocks).

Each seed is a number from 400,000,000 on, plus the [ranges and bits](../crates/sim/README.md#a-run) that this number draws. Of a hundred, about 45 open their partitions, 10 have small limits and 10 a ledger that joins. Independently of that, 12 have a ledger that leaves, 25 quorums with parts, 20 changes of suppliers, 20 counts and 5 six ledgers.

A seed of that mix took 5.5 s of CPU on a full machine. The profile is flat: the simulator's own code has 5%, and no function over 6%. The last sweep's build had thin LTO, the machine's own instructions and a profile of 21 seeds, and took 4 to 5 s. The two weren't timed in turn.

## What earlier sweeps found

About 1,800 fresh seeds ran on the commits from 7ff1fc9e to 1c0359c4, and four failed.

| Seed | Code | Cause | |
|--:|---|---|---|
| 3659179292206286 | 7ff1fc9e | **A wrong refusal.** A held replacement added a night to a leg that had been sold on an offer, and took no offer itself. Its extension was refused as `offer_keys`, since a new offer was told from an old one by comparing units. Two offers can have the same terms, so under rules 6 the hold's record says which are inherited. | Fixed, with a test |
| 1125901286584647 | 1c0359c4 | **A stall of 7 s.** A new captain waits half its patience for a block that its voters report, here 250 ms. Its fetcher first waits for the block to come by itself, by a measure of delay that had gone stale while it was dormant, here 292 ms. So it never asked, and built a rival that two voters refused. `Fetcher::ask_holder` should need no such wait. | [Open](../docs/known-issues.md#slow-answers), since it came after consensus was frozen |
| 2251801189427153, 2814751143848590 | Before 581fbdf1 | The judge of keys asked a gateway whether an account was known in a partition. A gateway that restarts learns nothing of a removed account, whose open intent rightly kept its keys. | An open intent now shows that it is known |

The first of those two was traced, with the new removal forced. The second has the same message, and passes with the mended judge.

## Two judges that were too wide

[The review](review-of-counts-and-lazy-gateways.md) had found both.

**Debts.** The books now follow each pool's debt, block by block of its base chain. A partition's block may send home as many placed or closed units as the highest debt whose end it may not have heard. Units that an operator has withdrawn in a shared partition still count toward that, since nothing shows when the base chain hears of them.

**Removals.** A removed account's keys are excused only if the joint block before had an intent of its that was open or ended without a verdict, or came within 30 s of a decision from before the removal. The history checker does the same by the client's clock, with an hour for an intent that has no answer.

That alone caught none of three lies in 48 seeds each, because no run sent anything while it waited for such keys to go. So one in five runs with changes and no Byzantine ledger now removes an account that goes on sending decisions for 48 s. The table's last three rows had that in every run.

| Lie | Caught by seed | The same seed without the new rule |
|---|--:|---|
| A partition returns one unit more than is owed | 2^52 + 4 | Passes |
| It returns one although none is owed | 2^52 | Passes |
| Keys last 90 s after a decision | 2^51 | Passes |
| A refused decision renews them | 2^51 | Passes |
| They outlast a finished intent by up to 30 s | 2^51 + 18 | Passes |

## The convoys' rules, taken out again

As [before](convoys-in-the-simulator.md#what-catches-each-rule), each was taken out alone, behind a switch, in the consensus code of 7ff1fc9e. That was before its last two changes, to the waits of stalled partitions and to a flood's leader. Seeds are given without their 2^50, and each passes with no switch.

| Taken out | Seed | The judge says |
|---|--:|---|
| A signature waits for a sync | 8 | An intact log is found rolled back. |
| It waits for every leaf's log | 9 | The same |
| A voter signs only 1b votes that it has cast | 0 | The same |
| It casts a leaf for all of its ledgers | 0 | The same |
| A validator verifies a decision before it uses that | 10 | The same |
| It signs no leaf that it skipped as decided | 2 | It makes evidence against itself. |
| It signs no rival of a block that it has cast | 2 | The same |
| It signs no late ancestor | 2 | The same |
| It signs only tips on which it has cast a 2a | 2 | Its row for reads is below its 2a. |
| The same for blocks | 0 | The same |
| A row has a lent ballot's lock | 0 | The same |
| It signs only lists that it has whole | 27 | A kept vote proves nothing. |
| A last vote keeps its path | 8 | The same |
| It signs each set's own list, and not the anchor's | 8 | It has signed something else than its votes. |
| A verified polka needs every ledger's part | 14 | A 2a has no polka. |
| So does one that is believed by MACs | 53 | The same |
| MACs are checked | 10 | The same |
| Sums are verified | 10 | The same |
| MACs count only after a verified polka of the ballot | 0 | MACs are believed before that. |
| A gateway verifies a delivery | 10 | Its certificate is false. |
| The captain's signature on a list is checked | 18 | A list is signed that its captain never made. |
| A partner's slice has only its own leaves | 8 | P8 |
| One who has left gets no decision | 2 | P8 |
| A ledger checks its own imports in a lent ballot | 2 | P3 |
| A listed vote is among the last votes | 58 | A validator starts as if no vote could be missing. |
| A lent ballot has a deadline | 1 | An operation is never answered. |
| A new captain restarts no deadline | 3 | A transfer never arrives. |
| A term needs over a third of the anchor | 2 | A voter follows a term that the anchor never reached. |
| A leader lends only after a committed block | 1 | A term is lent that has decided nothing. |
| A captain heeds reports | 0 | It passes over a reported block. |
| A starving captain is deposed | | The scenario `a_captain_that_starves_a_partition_is_deposed_but_not_twice_in_ten_seconds` fails. |

The fix of seed 152 has two tests. The fetcher's own fails if a reporter is only a hint. The scenario fails if the reporter isn't named at all, but passes with a hint, so no test has that seed's whole course.
