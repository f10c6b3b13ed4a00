# A log that had lost its end passed for a sound one

**Found** while the repair of damage was built ([damaged-disks.md](../damaged-disks.md)), and shown on real processes on 2027-01-07 by a model that wrote none of the code.

**How it showed.** The newest log files of two validators of four were cut off just before a sale, as a file system's repair can leave them. With a third that had been
down, they sold the room again.

**Cause.** Later frames vouch for earlier ones, so nothing vouched for the end of the last segment. A short file looked like a torn write.

**Fix.** A segment's file has its full size before its first frame, and never shrinks. That size is now synced, and then written into the name of the header's copy. A last
segment that is shorter has a gap from its last whole frame to that size, so the validator counts as having lost its votes. Where the file system can't reserve space, the
file is made that long with a hole.

A cut that took only blank space counts too. Telling it apart would rest on the frame before the cut, which the same accident may have zeroed.

| Other options | Against |
|---|---|
| The log's end in a second file, synced after each write | It doubles the time for which every vote waits. |
| The same without the sync | It is behind after a power cut, which is when file systems cut files. |

An end that is zeroed and keeps its length is caught by the validator's last votes, which are [kept outside the directory](old-disks.md).

**Cost.** One more sync for each segment, so for every 8 MiB. The last segment that 0.2.0 wrote has no size, and is covered once the new program has begun its own.

**Test.** `a_last_segment_that_is_cut_off_anywhere_is_damage_at_every_start` in `store/tests/log.rs`.
