# A damaged label kept a validator from starting

**Found** on 2027-01-07 by a model that tested disks and wrote none of the code.

**How it showed.** With `node.toml` zeroed or removed, a validator refused every start, although the manual says that bad blocks need nothing of the operator.

**Cause.** Nothing repaired the file, and it had no checksum to tell damage from another owner.

**Fix.** It has one now. A damaged label is written again if some partition's folder names this network and key, and none names another. A missing one also takes the file `additions`, since an
interrupted backup lacks both and must not start. It costs nothing.

**Test.** `a_damaged_label_is_written_again_for_its_own_key_only` in `node/tests/directories.rs`.
