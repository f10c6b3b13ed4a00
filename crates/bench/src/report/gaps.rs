//! The longest time for which a partition had operations waiting and answered none.

use std::collections::BTreeMap;

#[derive(Debug, Clone, Copy)]
struct Ending {
    earliest_due_ms: u32,
    answered: bool,
}

/// When one partition's operations ended, to the millisecond. Its size grows with time, not with load.
#[derive(Debug, Clone, Default)]
pub struct Timeline(BTreeMap<u32, Ending>);

impl Timeline {
    pub fn record(&mut self, due_ms: u32, done_ms: u32, answered: bool) {
        let ending = self.0.entry(done_ms).or_insert(Ending { earliest_due_ms: due_ms, answered });
        ending.earliest_due_ms = ending.earliest_due_ms.min(due_ms);
        ending.answered |= answered;
    }

    pub fn add(&mut self, other: &Timeline) {
        other.0.iter().for_each(|(&done_ms, ending)| self.record(ending.earliest_due_ms, done_ms, ending.answered));
    }

    pub fn longest_gap_ms(&self) -> u32 {
        // Backwards in time: `waiting_since` is the earliest due time of all that ended later.
        let (mut longest, mut gap_end, mut waiting_since) = (0, 0u32, u32::MAX);
        for (&done_ms, ending) in self.0.iter().rev() {
            if ending.answered || waiting_since > done_ms {
                longest = longest.max(gap_end.saturating_sub(waiting_since.max(done_ms)));
                gap_end = done_ms;
            }
            waiting_since = waiting_since.min(ending.earliest_due_ms);
        }
        longest.max(gap_end.saturating_sub(waiting_since))
    }
}
