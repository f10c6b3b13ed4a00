# The repeat of a `pending` write got `overloaded` after an outage

**Found by** a model that recorded requests under pauses. 0.4.0 has it too.

**How it showed.** 500 bundles got `pending`, and their partition went solo for a moment. In a later overload the same gateway answered all their repeats `overloaded`, which the API rules out. Nothing was lost, but a client may take that error for the end of a booking.

**Cause.** A key was remembered by its write, and afterwards only if the code that dropped the write remembered to keep it. Two places did, and four didn't: doomed batches, a solo partition, a new era and abandoned batches.

**Fix.** The key is marked where `pending` is answered, and then outlives its write however that ends. `PendingKeys` keeps the latest 524,288 for the whole process, which replaces a list in each batcher and each partition's pulls. That takes at most about 15 MB. An operator's move asks only whether a write is in flight, since an old `pending` would otherwise hide a lasting error.

**Tests.** `nor_does_it_tell_one_whose_write_an_outage_has_ended` in `crates/gateway/tests/api/floods.rs`, and `only_the_latest_kept_keys_outlive_their_writes` in `crates/admission/src/keys.rs`.
