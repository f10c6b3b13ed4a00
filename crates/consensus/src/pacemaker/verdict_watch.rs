//! Holds a solo ledger's leaders to the verdict that they owe.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use chimera_types::{Height, Identity, ValidatorSet};

#[derive(Default)]
pub(super) struct VerdictWatch {
    /// The settled height, while the view could record a greater one.
    open_above: Option<Height>,
    /// The height that is awaited, and since when. Blocks that record less don't restart that wait.
    awaited: Option<(Height, Duration)>,
    /// A settled height, and the leaders whose rounds have failed with a verdict open above it.
    failures: (Height, BTreeSet<Identity>),
}

impl VerdictWatch {
    /// `open` goes from the height that is settled to the one that could be.
    pub fn update(&mut self, open: Option<&Range<Height>>, is_awaited: bool, now: Duration) {
        self.open_above = open.map(|open| open.start);
        let since =
            |open: &Range<Height>| self.awaited.filter(|&(goal, _)| goal > open.start).unwrap_or((open.end, now));
        self.awaited = open.filter(|_| is_awaited).map(since);
    }

    pub fn awaited_since(&self) -> Option<Duration> {
        self.awaited.map(|(_, since)| since)
    }

    /// That of the next view. `failed` is this one's leader, if another round follows it.
    pub fn for_next_view(self, failed: Option<Identity>) -> VerdictWatch {
        let mut failures = self.failures;
        if let Some((leader, settled)) = failed.zip(self.open_above) {
            failures = if failures.0 == settled { failures } else { (settled, BTreeSet::new()) };
            failures.1.insert(leader);
        }
        VerdictWatch { failures, ..VerdictWatch::default() }
    }

    /// Whether some correct leader has failed to record a verdict above this height.
    pub fn is_hopeless(&self, set: &ValidatorSet, settled: Height) -> bool {
        self.failures.0 == settled && set.has_correct_among(self.failures.1.iter().copied())
    }
}
