# A booking was refused while units left a closed partition

**Found by** `record/run 8801 90 --network three --churn --lanes --scenarios remove_account weeks`, and the same with 8804, in two of six runs of 9fbe768f on a busy machine.

**How it showed.** While a ledger had removed the account, its booking was refused as `sold_out`. Reads just afterwards found enough units on the base chain and in open partitions. One refusal came after 0.16 s, and the other after its 3 s, while the partner was paused.

**Cause.** A closed partition's validators tell a gateway only which pools have pulled units to spare. A unit that has just left for the base chain is in no such word, and not yet on the base chain. So a booking was refused for a unit that it could have recalled a moment earlier, and pulled a moment later. Every other source is checked for units on their way.

**Reproducing it.** The base chain's import usually wins that race.

| Try | False refusals of 0.5.0 |
|---|---|
| Two ledgers, with the booking 20 to 400 ms after a move out of the closed partition, with delays and without | 0 of 46 |
| Three ledgers, of which one that admits the account is paused for half a second | 2 of 18 |

The records of those two runs weren't kept, so this explains the quick refusal without proving its cause. One of these tries was as quick. The slow one is within the manual's word, since a booking waits 3 s for a recall from a closed partition. The judge reads where units are only afterwards, so it can still object to such a refusal. It wasn't changed.

**Fix.** The same word now says how many transfers the partition has sent home, and a refusal waits until the base chain has those. The gateway takes the least count that a quorum doesn't exceed, so a faulty validator can't keep a booking waiting.

The first fix named only the transfers with those pools' units, and still failed: only a gateway's mirror notes which those are. Also, after half a second of silence a validator also sends a full survey, which overrides its first word. A unit that had left between the two was in neither, so the count now goes with the survey too.

**Weighed and not built.** A validator could call a pool stocked while a departure is unacknowledged. But acknowledgments take seconds, and each refusal would wait that long.

**Test.** `a_pulled_room_that_is_on_its_way_out_of_a_closed_partition_is_waited_for`.
