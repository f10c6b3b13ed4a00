# Who counts as reachable

## The problem

`status --stop` counted a validator that answered a read. One whose clock was two minutes fast, whose disk hung, or that only
the gateway could reach, answered reads and cast no vote that counted. The documented upgrade then stopped a second validator
and halted the ledger. `--retired` looked only at names, so it let every old key go while no successor had the data.

## Options

| Option | Why not, or why |
|---|---|
| Read the signers of recent quorums | An idle partition has none, and standbys don't vote. |
| Send the answer through the log, like a vote | An idle log would grow with every scrape, and no snapshot would trim it. A silent validator also can't say why. |
| Have every validator ping every other | That is a connection for each pair, which the overlay exists to avoid. |
| A call of its own, outside consensus | Chosen. It is one opaque message, so the simulator and the model don't see it. |

The caller names the leader, and each validator says whether it reaches that one. A test against the leader alone blames everyone
when the leader is dead, and exempting that case calls a ledger that is split in halves healthy. So after 500 ms two of those who
don't reach it are named as well, and the largest group around any of the three counts.

Clocks are judged against the ledger's weighted median, and not against the caller's, or a gateway with a wrong clock would blame
everyone. A process that compared its clock with only its leader's could be made unready by one liar, so a disagreement only
triggers a full call.

Between requests each process calls only its base chains' leaders, every 2 s. The leader's count of callers gives every validator
its ledger's spare weight. A doubt about that must last 6 s before a full call, since a new leader's count starts at zero, and
everyone dialling everyone is the last thing that a change of leader needs.

The same calls carry a random number for each process. The order A, B, A from one key can't come from a restart, so it shows two
processes with one key.

## Newcomers

Refusing every change that needs a newcomer would make `--force` a habit, since a ledger of one validator needs it for any
change. So the command dials the newcomer itself. That also finds a wrong address, a config without the ledger and a missing
`init`. One of the project's own tests turned out to end its ledger in the second way.

## False refusals

On a starved machine the last `validators set --require-overlap=false` of `lose-overlap` twice ended with a code other than 0 (seeds 771002 and 779002). The runner had dropped its
output, and some twenty more runs didn't repeat it, so the cause is inferred. The command trusted one roll call, which waits a second, and it counts a member as absent if that
is so in any partition. It asked again only for members that were catching up. Pausing two validators of four for two seconds gave just such a refusal.
A change that leaves the validators as they are needs the very quorum that decides it, and is no longer checked. For others the roll is called again, and a member counts if any call found it able.
