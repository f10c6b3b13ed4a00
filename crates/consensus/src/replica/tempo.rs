//! A leader's pace. Each block has a fixed cost on every validator, so when they fall behind, fewer blocks help.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::Height;

/// Polkas may be this much later than at best before the pace slows.
const SLACK: Duration = Duration::from_millis(10);
/// How much of a second the best time is forgotten in each second, so that a lost region doesn't look like load.
const FORGETTING: u32 = 200;
const SENT_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Tempo {
    /// Recent proposals, and when they went out.
    sent: VecDeque<(Height, Duration)>,
    /// The shortest time from a proposal to its polka, and when that was last revised.
    best: Option<(Duration, Duration)>,
    /// A moving average of the time beyond the best.
    excess: Duration,
}

impl Tempo {
    pub fn on_proposal(&mut self, height: Height, now: Duration) {
        self.sent.drain(..self.sent.len().saturating_sub(SENT_MAX));
        self.sent.push_back((height, now));
    }

    /// The highest block that had been proposed by `then`.
    pub fn proposed_by(&self, then: Duration) -> Option<Height> {
        self.sent.iter().rev().find(|&&(_, at)| at <= then).map(|&(height, _)| height)
    }

    /// `enough` is a time in which the network alone brings every vote, so that a ballot begun in overload sees it.
    pub fn on_polka(&mut self, height: Height, enough: Duration, now: Duration) {
        let Some(&(_, at)) = self.sent.iter().rev().find(|&&(sent, _)| sent == height) else { return };
        let took = now.saturating_sub(at);
        let best =
            self.best.map_or(took, |(best, revised_at)| took.min(best + now.saturating_sub(revised_at) / FORGETTING));
        let best = best.min(enough);
        self.best = Some((best, now));
        self.excess = (self.excess * 7 + (took - best)) / 8;
    }

    /// What to add to the least time between blocks.
    pub fn drag(&self) -> Duration {
        self.excess.saturating_sub(SLACK) * 3 / 4
    }
}
