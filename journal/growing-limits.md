# Fixed limits that a growing state can reach

Three bugs were fixed limits that use reached. So a model went through the constants named `_MAX`, and each `assert!` and `expect` outside the tests, of `types`, `consensus`, `store`, `inventory`
and `node`, and the `assert!`s of `net`, `ops` and `gateway`. Most bound one message, one block or a cache, and don't grow with the state. One `assert!` did, on the size of a record.

The times are arithmetic, for 25,000 bookings a second in one partition, with nothing pruned. That is three chunks a second, and in a day 240 GB of disk and 32 GB of memory.

| Limit | It was reached after | Now | Beyond it |
|---|---|---|---|
| A frame of 8 MiB, for a gateway's offer: 112 bytes a chunk, or 272 with two operators' keys | 6.8 or 2.8 hours | never | |
| The same for a validator's: 32 bytes | 24 hours | never | |
| A record of 16 MiB, for a snapshot's list | 48 hours | never | |
| 4 GiB for an offer in parts, which is what borsh can encode of a guide | | 60 to 145 days, at 2 TB of memory or more | No new gateway starts. |
| 2²⁰ headers from a snapshot up to a handover | | 12 days, at 375 GB of memory, if a million small blocks follow | A newcomer waits for the next snapshot. |
| A side's 4 GiB, if each booking splits a run | 3 hours | never | |
| Half a quota of solo blocks, if each block has pulls | 10 minutes of an outage | never | |
| Half a quota, by new or restarted validators: 64 blocks each | 7 days of an outage, with 5% of 90 replaced each hour | the same | A repeated key is `pending` there, and a wiped validator doesn't vote there. |
| The whole quota, by handovers of about 45 KB | about 50 days more | the same | Moves from there and suspensions are `pending`. A suspension acts in the other partitions, and this one books nothing. |
| Three eighths of a quota, by pulls for caps | | 5 minutes of an outage, if each block has one | A booking that needs that partition's share of a cap is `pending`. |
| 262,144 pulled units a minute, for an account and a side | at once, if over 4,369 bookings a second need a pull | the same; it is a promise to other accounts | Those bookings wait. |
| An account's 4 GiB and 1 KiB for each unit held | never, if one booking in twelve stands; 16 minutes if none does | the same; it is a promise to the ledgers | `account_full`, with the key unused. |
| 8 GiB of log since a snapshot | never: one is requested at 4 GiB, after about half an hour | | |
| An outbox of 4,096 transfers or 64 MiB | never by bookings; pulls stop at a sixteenth | | |
| 32 bits of an ordinal in the index | 48 hours | | Nothing: a look-up tries each 2³² apart. |
| 2³² numbers of pools, and of segments of the log | 280 years, and about 400 | | |

The solo quota must stay. A partner has to execute every solo block before it can merge, so either those are bounded, or a faulty ledger can fill its partners' memory.
