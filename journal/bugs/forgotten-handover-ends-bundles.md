# A handover that a recovery forgot ended a partition's bundles

**Found by** a model that [fixed a related bug](dropped-fork-spreads.md).

**How it showed.** A machine returned on a disk with a change of validators that the hotel's recovery had forgotten, and met the rail first. No bundle was ever decided again. Sometimes the recovered validator also stopped voting.

**Cause.** The two handovers prove that the hotel signed two sets under one number, and that proof was a verdict for good. And a peer was ignored only if its line differed for every ledger, so in a shared partition
the dropped chain's votes were believed. They bear the same keys.

**Fix.** Bundles stop for the sake of a partner's validators who have taken the other set, and who could otherwise never commit. No promise of agreement rests on it, since rivals may go unnoticed. So a validator now refuses
joint ballots only while it knows of such a one, and keeps asking it. It never locks on a polka with a foreign set, which the lasting refusal used to rule out. And it takes no vote or quorum of one ledger from a peer on another line of that ledger.

| Tried | Result |
|---|---|
| Hear a rival only from a partner's validator (on paper) | It does nothing for a machine that is in both ledgers, which is the usual kind. |
| Wait for a third of the weight (on paper) | One misled validator and one faulty one would stop a correct ledger. |
| Only lift the refusal | The rail went from term 3 to 17 alone, since a term no longer needed the hotel's word. It now goes without that only during a split, or to join a validator that is in that term already. |

**Still so.** A machine of both ledgers stops their bundles until it is emptied or removed, since it can't be told from a faulty partner's victim. Validators of 0.2.0 refuse for good, until they are upgraded.

**Cost.** One more status in each round of statuses during a split. A partner that has signed two sets, and has misled nobody, now keeps its bundles.

**Tests.** `a_disk_with_a_handover_that_a_recovery_forgot_ends_no_bundles`, which again demands that the recovered validator gets ready, and `such_a_disk_of_both_ledgers_stops_bundles_only_until_it_is_emptied`, in `chimera/tests/service/recovery/mishaps.rs`.
`a_validator_on_another_line_shows_nothing_of_that_ledger` and `no_lock_is_taken_on_a_foreign_set` are unit tests in `consensus/src/steps`.
