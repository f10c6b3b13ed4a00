# A partner's validators filled a leader's queue

**Found** by a model that read the code, and shown by a test.

**How it showed.** Each validator had 64 MiB in a leader's queue, and a ledger may have 1,000 validators. Six of them queued 316 MiB in the test. Each also had turns of its own for
entries without an author, such as transfers, so a ledger with many validators got nearly all of those turns.

**Fix.** All validators share 128 MiB, and entries without an author take turns by ledger.

| Way to share the room | |
|---|---|
| Refuse entries while it is full | Faulty validators keep it full, and the others replace the leader for the complaints that it has refused. |
| A fixed part for each, by weight | A light validator's part is less than one transfer. One entry more for each is 2 GiB. |
| Take every entry, and drop from whoever holds the most | Many floods that each hold just under 2 MiB keep a transfer of that size out for good. |
| **Drop from whoever has sent the most for its weight** | Chosen. Nobody loses what fits in its part. The longest lane goes first, since a correct validator passes on an account's flood too. |

Only the last was built.

**Cost.** While the room is full, each entry costs a pass over the validators that have sent any. That wasn't measured.

**Tests.** `validators_share_one_room_and_whoever_fills_it_loses_only_its_own_flood` and `a_ledgers_validators_share_their_turns_however_many_they_are` in `consensus/src/mempool/tests.rs`.
