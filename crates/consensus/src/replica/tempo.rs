//! A leader's pace. Each block has a fixed cost on every validator, so when they fall behind, fewer blocks help.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Disk, Height, Statement};

use super::Replica;
use crate::Timing;

/// Polkas may be this much later than at best before the pace slows.
const SLACK: Duration = Duration::from_millis(8);
/// How much of a second the best time is forgotten in each second, so that a lost region doesn't look like load.
const FORGETTING: u32 = 200;
const FULL_BLOCK_BYTES: usize = 30_000;
/// A large block takes longer to send and execute even if nothing is queued. To pause for that would make the next one
/// larger still, until blocks are full and few.
const LARGE_BLOCK_BYTES: usize = 60_000;
const TIME_PER_BYTE: Duration = Duration::from_nanos(300);
/// Between hosts it goes through several relays, and each takes in all of it first.
const RELAYED_TIME_PER_BYTE: Duration = Duration::from_nanos(600);
/// Lateness says nothing about the validators once they have had no block for this long.
const IDLE_AFTER: Duration = Duration::from_secs(4);
const SENT_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Tempo {
    /// Recent proposals, and when they went out.
    sent: VecDeque<(Height, Duration)>,
    /// The shortest time from a proposal to its polka, and when that was last revised.
    best: Option<(Duration, Duration)>,
    /// A moving average of the time beyond the best.
    excess: Duration,
    /// What a large block's size explains of that.
    time_per_byte: Duration,
}

impl Tempo {
    pub fn on_proposal(&mut self, height: Height, now: Duration) {
        if self.sent.back().is_some_and(|&(_, at)| now >= at + IDLE_AFTER) {
            self.excess = Duration::ZERO;
        }
        self.sent.drain(..self.sent.len().saturating_sub(SENT_MAX));
        self.sent.push_back((height, now));
    }

    /// `enough` is what the network alone should take, so that a lasting overload never becomes the best time.
    pub fn on_polka(&mut self, height: Height, enough: Duration, now: Duration) {
        let Some(&(_, at)) = self.sent.iter().rev().find(|&&(sent, _)| sent == height) else { return };
        let took = now.saturating_sub(at);
        let best =
            self.best.map_or(took, |(best, revised_at)| took.min(best + now.saturating_sub(revised_at) / FORGETTING));
        let best = best.min(enough);
        self.best = Some((best, now));
        self.excess = (self.excess * 7 + (took - best)) / 8;
    }

    /// How far behind the validators are.
    pub fn drag(&self) -> Duration {
        self.excess.saturating_sub(SLACK)
    }

    /// The least time before the next block. A small block costs as much as a full one and keeps fewer clients waiting,
    /// so a quiet partition gives way most.
    pub fn gap_after(&self, last: &Block, timing: &Timing, ambient: Duration) -> Duration {
        let bytes = last.size();
        let tenths = (FULL_BLOCK_BYTES * 100 / bytes.max(1)).isqrt().clamp(10, 45) as u32;
        let queued = self.drag().saturating_sub(self.time_per_byte * bytes.saturating_sub(LARGE_BLOCK_BYTES) as u32);
        timing.block_interval * (tenths + 50) / 60
            + (queued * tenths / 10).min(timing.timeout / 4)
            + ambient * (tenths - 10) / 20
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn time_polka(&mut self, polka: &Statement) {
        if !self.leads.contains_key(&polka.ballot) {
            return;
        }
        let (enough, direct) =
            (self.quorum_round_trip(&polka.ballot), self.cx.members.placement(&polka.ballot).on_one_host);
        if let Some(lead) = self.leads.get_mut(&polka.ballot) {
            lead.tempo.time_per_byte = if direct { TIME_PER_BYTE } else { RELAYED_TIME_PER_BYTE };
            lead.tempo.on_polka(polka.height, enough, self.cx.now.monotonic);
        }
    }

    /// The round trip within which a quorum of those who are voting lies.
    fn quorum_round_trip(&self, ballot: &Ballot) -> Duration {
        let placement = self.cx.members.placement(ballot);
        let trip = |seat| (self.cx.round_trip_to(&placement.member(seat)), seat);
        let voters: Vec<_> = self.leads[ballot].planner.prompt_seats().map(trip).collect();
        let radius = |slot| placement.nearest_quorum(slot, &voters).map(|(radius, _)| radius);
        let farthest = || placement.regions.iter().map(|region| self.cx.round_trip_to_region(&region.name)).max();
        (0..ballot.sets.len()).filter_map(|slot| radius(slot).or_else(farthest)).max().unwrap_or_default()
    }
}
