# Reads without partitions

**Problem.** With 24 ledgers an account is in about 1,100 partitions. Finding a key or following its bookings took a read of each, and a page of 900 room types took 25,200 reads to judge.

**Choice.** A gateway answers `read_booking`, `feed` and `check` by a task that sends ordinary reads to the partitions, in `gateway/src/spanning`. The options were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| How the parts are read | One value that travels, as a search does | A `latest` read would wait for a thousand barriers, one after another. | All at once, and then those that the base chains have newly named |
| One order for the feed | A log in the gateway | Its cursors would be good at no other gateway, and lost with the disk. | A position for each partition |
| | The blocks' times | A dark partition commits later with an earlier time. | |
| A dark ledger | Fail | It would stop every account's feed. | Wait 3 s, and name it in `passed_over`. Only "nothing stands" fails. |
| A followed feed | A waiting read in each partition | Each probes its quorums every 2 s, so none could rest. | Local reads of the partitions that have decided a block |
| `check` and holders that the account never used | Follow them | A popular pool has been in nearly all of its ledger's partitions. | Follow only those that the operator has stocked |
| | Surveys | They say only whether a pool is exhausted, for 100 pools every 250 ms. | |

## Under load

One run of 40 s had ten clients book in 98 partitions of seven ledgers, with four validators and two gateways, one of each killed once. Each request went to a random gateway.
Two feeds each had all 973 changes once and in order, 1,160 look-ups found their bookings, and 75 checks of 901 options never counted a sold unit. The cursor took 1,054 bytes.
On a debug build and a shared machine, the medians were 16 ms for a `local` look-up, 76 ms for a `latest` one, 85 ms for a check and 68 ms for a booking.

## What is left

- `check` missed units in partitions that its account never used. [It now surveys them](last-wrong-answers.md).
- A `latest` read costs a barrier in each of the party's partitions. [One round now serves all](one-round-of-reads.md), and [most need no visit](synopses.md).
- `check` counts an account's units of a capped pool by going through its bookings.
- `chimera check` doesn't judge these reads, and the load generator sends none.
