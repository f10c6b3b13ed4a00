# An old copy of a data directory passed for the latest

**Found** when restarts were designed, and admitted in the guarantees. A model that wrote none of the code showed it on real processes on 2027-01-07.

**How it showed.** A ledger began with one validator, grew to four and sold a room. The first validator was started on a copy of its early disk, and a `latest` read denied the booking.
The same cause let a third of the weight on old copies sell a unit twice, and let one validator contradict its vote after a `cp`, a late mount or a second `init`.

**Cause.** Only a peer could show that a log was old, and a validator waits for no more peers than make a quorum.

**Fix.** The validator is its own witness. It writes each 1b and 2a to `DATA_DIR.votes/PARTITION`, after the log's sync and before the vote leaves. A start shows the last of each to the replica
as a peer would, so no voting rule changed. They are signed, so a torn file or another network's proves nothing. `init` refuses a key that has a vote there.

The file isn't synced. A power cut can leave it behind by the kernel's write-back delay, about half a minute, and it then shows only older copies. It is never ahead of the log, so
it raises no false alarm, which would end a ledger of one.

| Other options | Against |
|---|---|
| The log's position in place of votes | A start on an empty directory would move it, and the real disk would then count as old although the key had not voted meanwhile. |
| The directory's inode and time of birth | It can't tell the latest copy from an old one, so moving a lone validator to a new disk would end its ledger. It misses restored volumes. |
| Only the newest handover | It mends the grown ledger and nothing else. |
| A file beside the key | Services get their keys read-only. |
| Waiting for every member | One validator that is down for good would keep a ledger from restarting. |

## What can't be fixed

Take two runs. In one, all validators crash at some moment, and those that make a quorum start again. In the other, they run on and sell a unit, and that quorum's whole machines are then restored to
the same moment. While the others can't be reached, the quorum has the same disks and gets the same messages in both, and its clocks show only that time has passed, which fits a long outage. A quorum
must carry on in the first run, or no ledger survives a power cut that one validator doesn't come back from. So it carries on in the second. It would take a store that is never rolled back, such as a
hardware counter. The same holds for a copied `.unused` file on a new machine, and for a ledger of one.

The four seconds for unheard members are a choice between these two runs too: any finite wait can be outlasted by a witness that is cut off.

**Cost.** Two writes of about 200 bytes to the page cache for each block, and one open file for each partition. Restoring all data directories of a network from plain copies now stops it until it is recovered.

**Test.** `a_validator_that_is_alone_tells_an_old_copy_of_its_directory_from_the_latest` in `node/tests/directories.rs`.
