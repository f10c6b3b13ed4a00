# The test of stopped networks would have failed a week after each release

**Found** on 2027-01-08 by the model that made the fixtures of 0.3.0, which ran their tests with the clock set ahead.

**How it showed.** With the clock 8 or 400 days ahead, `a_network_that_was_killed_under_an_earlier_release_starts_whole` failed, since a repeated `retire` got a new height. So `cargo test --workspace` would have failed for everybody from the middle of January on.

**Cause.** The test started each archive at today's date. The product was right: a key goes seven days after its pools are retired. The date also decided whether the test saw open holds or expired ones.

**Fix.** The processes' clocks are set back to a minute after the archive's last answer. A fourth start comes two days later, so every run sees the holds both open and expired. No assertion and no archive changed.

**Cost.** One more start for each archive.

**Tests.** The test itself.
