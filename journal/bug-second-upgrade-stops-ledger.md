# A second upgrade from 0.1.0 stopped the ledger

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A network was upgraded, went back to 0.1.0 by restoring every copy, and was upgraded again. Every validator then took its disk for an old one. Going back to 0.2.0 is the same.

**Cause.** `DATA_DIR.votes` kept the votes of the abandoned attempt, which older releases don't touch.

| Tried | Why not |
|---|---|
| The manual said to remove those folders | That was the first answer. It left the program as it was. |
| Ignore the folder for a directory of an older format (on paper) | A copy from before the upgrade would pass for the latest when it is restored by mistake. |
| Judge each partition alone (on paper) | One that was idle after going back would still stop. |
| Drop the votes if a log is beyond what the upgrade had found | It [sold a room twice](bug-old-copy-drops-last-votes.md). |

**Fix.** The process that makes an upgrade keeps its first vote in each partition in that folder (`node/src/going_back.rs`). A key's votes only rise, so no disk from before has a later one. A directory of the older format that does
has been run by the older release since, which has already taken it for the latest. Only then are the last votes dropped.
Ballots alone weren't enough, since 0.1.0 stayed in term 0 where the upgrade had begun term 1. So on a base chain a vote and a decision at greater heights count too. Only the tester's case, on the real 0.1.0, shows that part.

**Still so.** A validator that hasn't got that far in any partition since going back has what could be a copy from before, so it counts as an old disk. So does one that had lost its disk during the attempt.
The tester's case, with its single booking after going back, mostly doesn't get that far on 0.1.0, and does on 0.2.0. Nor does going back twice to the same copies: `a_network_that_has_gone_back_twice_to_one_copy_can_be_upgraded_again` is expected to fail. The manual keeps the removal of the folders for those cases.

**Cost.** One more synced write in each partition at an upgrade.

**Tests.** `a_network_that_has_gone_back_to_an_older_release_can_be_upgraded_again` and `a_mere_copy_from_before_an_upgrade_is_an_old_disk` in `chimera/tests/service/first_start.rs`.
