# Reading the code for what one party can do

A model that wrote none of the code read it for what one faulty leader, account, gateway or partner ledger can do against P1 to P8.
It went through each field and choice of a leader, each cost of an account, and the indexes and subtractions that a peer can reach. It
found no panic. Each finding has a test that shows it.

## Findings

| Finding | Shown by | Fix |
|---|---|---|
| Only admission kept a recovery out of a block, and a leader skips admission. An added partition takes any key's approval until it knows its operator. | `a_leader_cannot_propose_a_recovery`, `a_recovery_is_only_for_signing_by_hand` | Voters refuse it, and any block above it. |
| Pruning is the one change of an undecided block that reads see. A gateway takes it on the leader's word, and a validator on the leader's time. | `a_block_that_makes_reads_miss_a_booking_before_it_is_decided_says_so_at_a_gateway_too` | The block waits for a quorum: always at a gateway, and at a validator if its time is over 10 s ahead. |
| Replays use up their author's share of a block. | `a_leader_that_crowds_out_new_bookings_with_replays_shows_it` | The view fails once it is ten seconds old; see below. |
| A short pause began a leader's two minutes again. | `so_is_one_that_pauses_after_each_block_but_not_one_that_has_little_to_do` | Decided blocks are counted, in place of time with work waiting. |
| An order to revoke missed a replacement, in its own block or while it queued. | `a_booking_cannot_be_replaced_while_its_revocation_waits` | The replacement is put off. |
| A grant of quota went into any channel that the account named. | `an_account_cannot_send_quota_to_a_partition_that_has_not_answered` | The rule for pulled units applies. |
| A link kept the packets that were never acknowledged. | `a_peer_that_acknowledges_parts_and_no_packets_fills_no_memory` | They go after 10 s. |

No test forges a whole extract. The second test uses the real extract of a block with a false time, and `executor/tests.rs` a fake one.

## Replays that crowd out

This one is bounded, and not closed. A batch has no time or number, so validators can't tell a leader's replays from an account's own flood. These
options were weighed by reasoning, and only the last was built.

| Option | Against |
|---|---|
| A share for each batch, and not for each author | Each of 1,200 small batches could overrun by one operation, so a block could take seconds. |
| Voters refuse such a block, and a correct leader cuts it short | The rest of a heavy account's batches would then hold up everybody's. |
| The same, and the leader drops those batches | The account complains of one, and deposes every leader at once. |
| Repeated keys are charged apart | Finding out that a key is repeated is much of the cost. |
| **The view fails when it is ten seconds old, and its leader can't choose its successor** | Chosen. The victim waits that long for each faulty leader, and an account can cause a change of leader that often. |

## Seen and left

None of these was tested.

- Validators let a leader with ten seconds of service hand off to any of the next six, so faulty leaders can keep the lead among themselves.
- A key that is used again after it was pruned can meet a replay of its old cancellation, from a validator that kept the batch.
- A block's signatures are verified before its work is counted, so an invalid one can cost about 20,000 of them.
- A made-up extract can add four million empty records, which a gateway then has to undo.

## What was read

| Crate | Read | Not read |
|---|---|---|
| `inventory` | execution, own business, joint business, channels, policies, most of the state, records, pools, views and extracts; the reads of pools, bookings, feeds and supply | the audit that plans a recovery, the planning of pulls, sets of units, the formats of records and cold storage |
| `consensus` | the steps, the voter, the chain, the executor, the pacemaker, the mempool, building blocks, membership, followers, extracts, downloads and repair, aggregating, gossip, the overlay's routes, the failure detector, recovery | the acceptor, the read index, the quota, the log and its replay, the fetcher, the overlay's planner, most of rejoining |
| `net` | the link, its cipher and sockets, the stream's records | TLS, the listener, the life of connections |
| `types`, `ops` | sets, handovers, proofs, rules, additions and the directory; batches, pulls and their limits | keys, Merkle trees, certificates, the compiler of requests |
| `gateway`, `node` | the batcher, the tasks of pulls, old handovers, the rate limiter | HTTP, queries, the sender of pulls, the relayer, the archive |

The store, the clients and the commands weren't read. Nor were the pages of a snapshot's list, which came later.
