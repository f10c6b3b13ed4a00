# The limits that the manual admits

A model that read the manual of 0.2.0 listed 41 ways in which it let a promise be broken, and 11 places where two pages disagreed. On 2027-01-08 another model compared each with the manual of 0.3.0. This was a reading, and no test.

Most went with a fix, and have a `bug-` file here. Those that are still bugs are in the README's known issues. This page has the rest, with the reason why each stays.

| Limit | Why it stays |
|---|---|
| Bundles in flight, their units and revocations wait for a dark partner. | The partner may have decided them. Any other answer could be half a bundle. |
| A partner beyond its fault bound can end a partition's bundles. | A bundle needs that ledger's word. Its partners keep their chains and units. |
| An `overlap` answer is void if the margin is breached. | That is what the client asks for in place of waiting. `full` is the default. |
| A `local` read without a token may be old, and two of them may differ. | It asks nobody, by its definition. `latest` is the default, and the clients pass tokens by themselves. |
| A read is the word of the node that answers. | Proofs of state would be a new feature. The promises are about correct nodes, and a marketplace runs its own. |
| Nothing proves a checkpoint or the genesis. | Trust has to begin somewhere. |
| A supplier can revoke a committed bundle. | A train can be cancelled. The revocation is certified, ends every leg together, and is in the feeds. |
| A pruned key counts as new. | Storage would otherwise grow for ever. Pruning needs the operator to retire the pools, every later answer says how far it went, and attempts that were on their way lapse. |
| Going back to 0.1.0 loses the later bookings. | It is a restore of every disk to an earlier time. |
| A rush on `shared` pools waits for pulls. | A true `sold_out` needs the word of each partition that might have a unit. That takes only the one ledger's quorum, and pools aren't shared by default. |
| If a partner withholds its old handovers, a newcomer needs a checkpoint. | Keeping all of them would let that partner fill others' disks. |
| A validator's storage for its own ledgers has no limit. | It has agreed to serve them, and a limit would stop their sales. |
| A consent to new rules can't be undone. | Blocks that were decided under them stay on the chain. |
| A validator with a third of the weight stops its ledger when it restarts. | No quorum exists without it. |
| `--force` can end a ledger. | It is asked for by name, and the default checks. |
| Validators see their partitions' bookings, and a gateway sees the volume. | They check every block, and availability is what gateways answer. |
| The image and the manifests have never run in a container engine. | None was at hand. Their commands and configs run as plain processes in a test. |

Ten of the eleven disagreements were gone or explained in place. The last is now mended too: the page on years of running said that a client can "always" start from the genesis, and below that when it can't.
