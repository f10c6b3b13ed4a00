# A second upgrade from 0.1.0 stopped the ledger

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A network was upgraded, went back to 0.1.0 by restoring every copy, and was upgraded again. Every validator then took its disk for an old one. Going back to 0.2.0 is the same.

**Cause.** `DATA_DIR.votes` kept the votes of the abandoned attempt, which older releases don't touch.

| Tried | Why not |
|---|---|
| The manual said to remove those folders | That was the first answer. It left the program as it was. |
| Ignore the folder for a directory of an older format (on paper) | A copy from before the upgrade would pass for the latest when it is restored by mistake. |
| Judge each partition alone (on paper) | One that was idle after going back would still stop. |

**Fix.** An upgrade notes each log's highest vote in that folder (`node/src/going_back.rs`). No copy from before can have a higher one. A directory of the older format that does has been run by the older release since,
which has already taken it for the latest. Only then are the last votes dropped.

**Still so.** A validator that has cast no vote since going back has exactly a copy that was restored by mistake, so it counts as one. So does one that goes back twice to the same copy, until it has passed the second attempt's start.

**Cost.** An upgrade opens each log once more. If the first upgrade is made on an outdated copy by mistake, and the right directory is put back later, the votes in between are forgotten, as 0.2.0 would forget them.

**Tests.** `a_network_that_has_gone_back_to_an_older_release_can_be_upgraded_again` and `a_mere_copy_from_before_an_upgrade_is_an_old_disk` in `chimera/tests/service/first_start.rs`.
