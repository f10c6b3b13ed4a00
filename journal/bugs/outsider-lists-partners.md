# Anybody could list who deals with whom

**Found by** a tester (a model), with `outsider-lists-partners`. An unchanged gateway with a key that nobody admits named each pair, and its status showed epochs for the open ones.

**Cause.** A running replica answered any peer: with its openings, its status, roll calls and `Unknown`. For a partition that didn't run, the worker sent a reset after some seconds.

| Option | Why not |
|---|---|
| Answer only known peers | A newcomer whose set the replica has missed, a removed account's gateway and `recover finish` are all unknown, and need answers. |
| Answer those whom any partition of the process knows | The same, and a partner's validators could still probe. |
| Have absent partitions answer alike | Early gateways would be told that they are shut out. |
| **Answer those who know already** | Chosen. |

**First fix.** `consensus/src/strangers.rs`. An opened partition ignores a peer unless that is a validator or a follower, or shows the signatures on an opening or a handover. Nobody is told any more that it is unknown, so a replica shows those, and a follower its keys, after a second of silence. A new account's question for the openings waits in the lobby, and is answered at its admission together with the status, so its first bundle takes no longer. A worker sends resets for opened partitions only to their ledgers' validators.

**What failed.** The first version left new gateways without the openings, which an older test caught. `Sets::verify` can't check an opening's signatures. A recovery's plan can lack any signed opening, so `recover finish` hung in two tests until it showed its own handover too.

**What it left.** A changed program can still find a partition that lacks a side, since the replica must ask whoever claims to have that opening: it may know none of the partner's present validators. It can also dial a busy partition's own trunk.

**Cost.** An unknown peer with a claim waits a second longer for its first answer. There is one new message.

**Undone.** A tester (a model) then had two ledgers each replace their validators while the other was dark, and open their sides afterwards. Each side took the other's new validators for strangers and had nothing that it could show them, so their bundles never committed. A stranded combination is worse than the leak, so the fix was taken out. The code is in commit 586a015a. The tester traced it: while a side is lacking, the partition admits no account, so the marketplace's gateway is a stranger and can't carry the openings over.

## The second fix

| Option | Why not |
|---|---|
| No strangers until every side has opened | A side whose partner refuses stays half open for good, and shows whom its ledger wants to deal with. |
| One list of credentials for the process, from its base chains | An account that one ledger admits could probe all of that ledger's partners, and leave no trace. |
| **The first fix, where a key that any one side has heard of counts too** | Chosen. Its holder has pulled to that partition, so it is told nothing new. |

A side imports the account by itself, in a solo block if need be. So the gateway gets both openings and carries them over. The import need only be executed, so a first visit has the openings before
its admission is decided. The first fix had to answer a guest's later questions unasked for that.

A replica that lacks a side no longer gives itself away. Whoever names a member's set that the process doesn't know is asked for that ledger's handovers, by one function that a worker also calls for a partition that
isn't running. My first version asked again on getting a page, which an absent partition never takes, so two correct processes would have gone on for ever. Silence now counts only after questions. A booking has no answer
but its block, so the first fix would have sent the credentials again with each booking in a quiet partition.

A busy partition's own trunk answered any handshake, and TLS can't learn its caller first. A decoy trunk for absent partitions would have cost a handshake for each real peer's dial too. So the caller now sends a MAC after
the preamble (`net/src/pass.rs`), and only a peer that the replica knows is answered. Any other stays on the common trunk.

**Tests.** One in `net/tests/hostile.rs`, and `consensus/tests/scenarios/strangers.rs` and `chimera/tests/service/strangers.rs`. Each of those two has the story that undid the first fix.

**What is left.** Whoever reads packets sees a busy partition's name. A validator tells anybody how far it has followed another ledger's handovers, which shows that the two allow each other.
