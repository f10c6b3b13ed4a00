# A reading of the edges

A model that wrote none of the code read the verifiers, the gateway, the operators' commands and the transport, on 6d38308. It asked what one faulty validator, account,
gateway or partner ledger, or an operator's mistake, can do against the promises. Each finding got a test that failed first.

## Found and mended

| Finding | Test |
|---|---|
| A client dropped a checkpoint's sets for partitions that it had yet to learn of, and then accepted a certificate from their retired keys. | `a_checkpoint_holds_for_partitions_that_are_learned_of_later` |
| A recovery's signers didn't check its repairs, so the planner alone could retire pools, or keep units on sale that lost blocks had sold. | `a_faulty_planner_gets_no_signature_for_repairs_that_are_not_due` |
| `status --retired` gave up keys that an approved partition still had to start with. | `a_key_is_not_retired_while_an_approved_partition_would_start_with_it` |
| `validators set` reported a handover in partitions that it couldn't see. | `a_partition_that_the_gateway_has_no_word_of_is_not_said_to_have_handed_over` |

For the recovery, printing every repair was the other choice. But an operator can't judge a list of channel counts, and a repair that is left out prints nothing.

## Read, and left as it is

None of these was tried.

- Signers still take the planner's word that a partner's witnesses vouch for a shared partition, since those sign nothing. A signer that isn't in every partition's present set can't check the repairs.
- A checkpoint doesn't name the directory, so retired keys of every ledger together could approve a false addition. That is beyond the fault bound.
- A validator without `node.ledgers` serves any added ledger that names its card. The manual says so, and every ledger approves the addition, but the validator's own company isn't asked.
- Any one validator can make a process report `shared_key`, and a leader can make a gateway report `not_admitted`. That was [fixed later](bugs/one-validator-is-believed-about-keys.md).
- Waiting feeds share one gate with a partition's other reads of bookings, so enough of them make those `overloaded`. All come from holders of that gateway's tokens.

## What was read

| Part | Read | Not read |
|---|---|---|
| Verification | Proofs, sets, handovers, committees, the Merkle climber, leaves, operations' digests, sums of keys, the directory, the Rust client, the binding and `chimera verify` | The codec, the client's HTTP layer, and the Python and TypeScript wrappers |
| Gateway | Intake, tokens, seats, streams, batcher, pulls, reads, searches, arrivals, roll calls, status, draining and growth | Metrics and the console |
| Commands | Additions, recovery, validators, status, accounts, moves, pools' rules, imports, bookings, backups and the rounds of `rebalance` | Localnet, set-up, the parsing of tables, and the families of `rebalance` |
| Transport and node | Links, shards, congestion, the stream's format, TLS, the cipher, datagram sockets, connections' beginnings and ends, the listener, the rate limiter, the relayer, old handovers and the launcher | A connection's reads and writes, the poller, storage, the archive and the data directory |

Nothing was found in the gateway's side of pulls, in how an answer is tied to its request, or in the transport. How ledgers execute a cancel of some legs belongs to the inventory, and was not read.
