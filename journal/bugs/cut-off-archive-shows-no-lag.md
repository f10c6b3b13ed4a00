# An archive that was cut off with one validator showed no lag

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** It lacked 73 bookings after 40 s, and reported a lag of 0.5 s.

**Cause.** Any one validator's word counted as news. Only a dormant replica asked whether the process heard a quorum.

**Fix.** Nothing is news while the process hears the pulses of no quorum.

**Cost.** The lag also grows while the ledger itself has no quorum, which an archive can't tell from a cut.

**Test.** `consensus/tests/scenarios/archives.rs`.
