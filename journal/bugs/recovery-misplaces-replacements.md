# Replacements came back wrong

**Seen.** A model testing 0.4.0 found it. A held replacement that an amendment had revoked was held again. One that had expired read as replaced. A kept leg lost its mark or its waiver. Random histories then showed that a booking whose last leg was cancelled after a revocation came back revoked.

**Cause.** Each booking's story is told whole, in the order of the bookings, and certificates show nothing that one booking does to another.

**Fix.** The planner ends an open replacement at its original's later amendment or revocation, and hands a kept leg's terms on. It gives a booking the end of its last leg. Under rules 5 a list can end a kept replacement ahead of its original, and say that a leg has no deadline.

**Test.** Those of replacements and kept legs in `lost_changes.rs`, and the random histories of `full_evidence.rs`.

**Cost.** One more story for each such replacement.
