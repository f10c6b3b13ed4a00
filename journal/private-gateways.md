# Private gateways

In 0.1.0 a gateway executed every block, so each marketplace's disk held its rivals' bookings. [Privacy](../docs/privacy.md)
describes what replaced that. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a gateway's state? | The validators' `Inventory`, with others' records left empty. Pruning already leaves such gaps, so reads, feeds, undo and cursors work unchanged. | A state of its own. Every read and every rule for merges would exist twice. |
| How does it miss a part? | Every account has a salted leaf in every joint block. | Proofs of absence in a sorted tree. They show the neighbours, and so who was active. |
| How does it start from nothing? | Each snapshot has an index of every party's shares, so its quorum covers them. | An export that several validators attest to. That needs a new vote, and each validator must cut the share before anyone can start. |
| How are old extracts served? | Recent ones are kept. Older ones are made again from the book. | Keeping all of them until the next snapshot, which doubles the records in memory. |
| How does it know that another's hold is overdue? | It is told a deadline for each unit, rounded to half a second. | Telling it the holds, which shows the units that were booked together. |
| Who gets an outcome? | Every gateway of the account. | Only the batch's sender. Validators don't know which gateway that was, once a batch has been relayed. |

## Cost

These are from the inventory's `measure` example with `50000 500000 250 --warm`, without link-time optimization, on a machine with a
load above 60. They show the order of magnitude only.

| For each booking | Before | After |
|---|--:|--:|
| A validator's execution | 3.1 to 5.1 µs | 4.8 to 7.1 µs |
| A validator's memory, in all | 93 MB | 195 MB |
| Making one extract, for the booking account's gateway and for another | | 0.4 and 0.05 µs |
| The booking account's gateway | as a validator, and 95 bytes | 4.0 µs, and 333 bytes |
| Any other gateway | the same | 1.5 µs, and 21 bytes |

So gateways get cheaper only where there are several accounts, and validators pay for it. With a single account nothing is gained.

## What went wrong on the way

- A gateway's own snapshot is unlike any validator's, so no peer can repair it. Simulated gateways waited for a damaged piece for ever. They now start afresh.
- In two of 12,000 seeds a gateway started afresh without end. A retired validator always answered first, and left out the parts for a key that was admitted
  after it had stopped. A gateway with nothing now draws its first source. Insisting on those parts would leave it stuck if the key were withdrawn again.
- A log that was written under one key can't be replayed under another, since it lacks that key's parts. The `rotate` drill found this. A folder now names its keys.
- The simulator's adversaries made up chains by copying one header's results, which are now different in every block. Their
  chains were silently invalid, and only the count of paths showed it. They now execute each block.

## Fifty marketplaces

Each account costs every validator a salted leaf in every joint block, and each gateway costs its feeder an extract. A first profile also
showed validators searching all accounts for a gateway's key, at every message to or from it. That is now an index; it was not measured apart.

`benchmarks/marketplaces --rate 10000 --block-interval-ms 70 --seconds 7` ran on `tessera`, on 32 EPYC cores without LTO. The fifty follow `hotel+rail`, and neither
book nor read. The rate is below 25,000/s because their gateways share the machine. Validators are compared by rank in CPU.

| Run | p99 before, with them, and after they left | The busiest validator's cores | The worst rise of any validator | All validators' cores |
|---|---|---|--:|---|
| 1 | 402, 410, 440 | 0.67, 0.71, 0.69 | 6% | 18.1, 17.3, 19.8 |
| 2 | 359, 364, 369 | 0.56, 0.59, 0.57 | 7% | 16.0, 15.6, 17.8 |
| 3 | 362, 368, 375 | 0.69, 0.75, 0.70 | 8% | 15.9, 15.8, 17.4 |

The total falls while they follow, presumably because leaders slow down on a busier machine, so these rises may be too low. The third phase bounds
what the accounts themselves cost: with them still admitted, and three runs' bookings stored, validators took 9 to 11% more than in the first.

## Test networks

`localnet up --marketplaces` and `deploy/generate.sh` first gave every gateway every operator's key, and all of them one token, so each
rival stored the others' legs and could read at their gateways. Now each marketplace gets only its own key and token, and each operator
a gateway. A network with one marketplace keeps the old layout: it has no rival, and programs send operators' tokens to its gateways.

## What is left

- Every gateway of an account gets all of its outcomes with their paths. Sending them only to the sender would halve those extracts.
