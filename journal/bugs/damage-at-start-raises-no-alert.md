# Damage that was found at the start raised no alert

**Cause.** `increase()` is 0 for a counter that is 1 at its first scrape. The alert on double signing had the same gap. That on a diverged state read a gauge which can fall again between two scrapes, and that on overload needed two scrapes within a minute.

**Fix.** Those on events also fire for a count above 0 in a process that is younger than their window, by `chimera_uptime_seconds`. Looking for a new series would have missed a quick restart with as much damage as before. Divergences are counted, and so is damage in a partition that the validator has left.

**Tests.** `chimera/tests/service/alerts.rs` replays real scrapes for eight alerts. The others have only their metrics checked.
