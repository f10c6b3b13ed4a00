# A read that couldn't be made passed for an absent record

**Found** on 2027-01-07 by a model that tested disks and wrote none of the code.

**How it showed.** Four validators crashed after a sale, and could open no file for 0.1 s as they started. They came up without the booking, and sold its room again.

**Cause.** `Disk::read` gave `None` for a record that was dropped, damaged or couldn't be read, and noted only the second. The survey and the replay skipped such a
record, so a log without its last votes counted as intact. The same mistake was in other places:

| Read | What a failure was taken for |
|---|---|
| A snapshot's piece | A missing piece, and so an older base. |
| `owner.toml` | No owner. Another key's folder was then signed over to this one. |
| `additions` | No record. It was written anew, and the partitions that were added meanwhile counted as lost. |
| `unused` | Absent, so it stayed, and `init` could run again on a key that had voted. |
| `LEDGER.joined` | Absent, so the ledger's partitions didn't start. |
| A gateway's `parties` | Other keys, so the folder was emptied. |
| A handover | Damage, or at a start no checkpoint. |
| A folder or file in a backup | Absent, so the backup lacked it and succeeded. |

Also, every error but three counted as damage. A wrong permission on a log could so cost a validator its standing for good.

**Fix.** Only errors that speak of the bytes are damage. After any other, the store keeps the reason, gives out no more writes and fails `Disk::check`. A replica doesn't
open then, and a running partition ends before it handles another output. The exit code is 1, so a supervisor starts it again. That also holds for a write that gets no
descriptor, which used to exit with 74. Small files are read through `files::Stored`, which has the three answers.

Connections can use up the descriptors for a moment, and ending every validator for that would be a new way to stall. So the store first waits up to 5 s for one. Safety
doesn't rest on that wait.

**Not chosen.** A `Result` from each read would reach some thirty callers, none of which could do anything but stop.

**Cost.** One atomic load for each batch of outputs.

**Tests.** `node/tests/unread.rs` fails each read of a start in turn, and makes each small file unreadable. `store/tests/descriptors.rs` lowers the real limit.
