# A second upgrade from 0.1.0 stopped the ledger

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A network was upgraded, went back to 0.1.0 by restoring every copy, and was upgraded again. Every validator then took its disk for an old one. Going back to 0.2.0 is the same.

**Cause.** `DATA_DIR.votes` kept the votes of the abandoned attempt, which older releases don't touch.

| Tried | Why not |
|---|---|
| The manual said to remove those folders | That was the first answer. It left the program as it was. |
| Ignore the folder for a directory of an older format (on paper) | A copy from before the upgrade would pass for the latest when it is restored by mistake. |
| Judge each partition alone (on paper) | One that was idle after going back would still stop. |
| Drop the votes if a log is beyond what the upgrade had found | It [sold a room twice](old-copy-drops-last-votes.md). |
| Drop them if a log is beyond the key's first vote after the upgrade | It was built too, and sold a room twice in another way. It also missed most runs on the real 0.1.0, a second return to one copy, and a restart before the first vote. |

**No fix is possible from the disks alone,** so both attempts were undone. In one history the upgraded directory votes, and then the older release runs on the copy. In another the copy is tried first, and the upgraded directory
votes afterwards. The copy and the folder can be the same in both, but only in the first were those votes given up. Only the operator knows, so the manual's way back removes the folders.

**Tests.** In `chimera/tests/service/first_start.rs`, `a_network_that_has_gone_back_with_its_last_votes_can_be_upgraded_again` is expected to fail. The one after it shows the manual's way.
