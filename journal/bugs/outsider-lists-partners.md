# Anybody could list who deals with whom

**Found by** a tester (a model), with `outsider-lists-partners`. An unchanged gateway with a key that nobody admits named each pair, and its status showed epochs for the open ones.

**Cause.** A running replica answered any peer: with its openings, its status, roll calls and `Unknown`. For a partition that didn't run, the worker sent a reset after some seconds.

| Option | Why not |
|---|---|
| Answer only known peers | A newcomer whose set the replica has missed, a removed account's gateway and `recover finish` are all unknown, and need answers. |
| Answer those whom any partition of the process knows | The same, and a partner's validators could still probe. |
| Have absent partitions answer alike | Early gateways would be told that they are shut out. |
| **Answer those who know already** | Chosen. |

**Fix.** `consensus/src/strangers.rs`. An opened partition ignores a peer unless that is a validator or a follower, or shows the signatures on an opening or a handover. Nobody is told any more that it is unknown, so a replica shows those, and a follower its keys, after a second of silence. A new account's question for the openings waits in the lobby, and is answered at its admission together with the status, so its first bundle takes no longer. A worker sends resets for opened partitions only to their ledgers' validators.

**Test.** `a_stranger_gets_no_answer_until_it_shows_that_it_knows_of_the_partition` in `consensus/tests/scenarios/openings.rs`.

**What failed.** The first version left new gateways without the openings, which an older test caught. `Sets::verify` can't check an opening's signatures. A recovery's plan can lack any signed opening, so `recover finish` hung in two tests until it showed its own handover too.

**What is left.** A changed program can still find a partition that lacks a side, since the replica must ask whoever claims to have that opening: it may know none of the partner's present validators. It can also dial a busy partition's own trunk.

**Cost.** An unknown peer with a claim waits a second longer for its first answer. There is one new message.

**Undone.** A tester (a model) then had two ledgers each replace their validators while the other was dark, and open their sides afterwards. Each side took the other's new validators for strangers and had nothing that it could show them, so their bundles never committed. A stranded combination is worse than the leak, so the fix was taken out, and the bug is open again. The code is in commit 586a015a. The tester traced it: while a side is lacking, the partition admits no account, so the marketplace's gateway is a stranger and can't carry the openings over. A next attempt should have no strangers until every side has opened, and that story as a test.
