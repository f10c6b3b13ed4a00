//! A leader's pace. Each block has a fixed cost on every validator, so when they fall behind, fewer blocks help.
//!
//! A polka is late for many reasons that no pause can mend: a lost packet, a stalled core, a longer way than the genesis
//! says. A queue is what makes *all* recent polkas later than the best of the last seconds, so only that slows the pace.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::Height;

use crate::Timing;
use crate::durations::{
    BASELINE_MAX, BASELINE_WINDOW, GATHERING_MAX, GIVING_WAY_MAX, QUEUE_IGNORED, QUEUE_LIFETIME, SHARED_QUEUE_IGNORED,
};

const POLKAS_PER_MEASURE: usize = 4;
const FULL_BLOCK_BYTES: usize = 30_000;
/// A large block takes longer to send and execute even if nothing is queued. To pause for that would make the next one
/// larger still, until blocks are full and few.
const LARGE_BLOCK_BYTES: usize = 60_000;
const TIME_PER_BYTE: Duration = Duration::from_nanos(300);
/// Between hosts it goes through several relays, and each takes in all of it first.
const RELAYED_TIME_PER_BYTE: Duration = Duration::from_nanos(600);
const GIVING_WAY_TIMES_MAX: f64 = 3.0;
/// On one host it is a multiple of the busiest partition's real gaps, which are longer than the interval.
const SHARED_GIVING_WAY_TIMES_MAX: f64 = 2.5;
/// The least part of a queue, in tenths, that a leader on one host pauses for. Most of a large block's cost is its bookings',
/// which no pause saves.
const SHARED_PAUSE_TENTHS_MIN: usize = 4;
const SENT_MAX: usize = 128;
const POLKAS_PER_AVERAGE: u32 = 8;
/// A base chain's beat grows by this many times its polkas' usual lateness.
const BEAT_PER_LATENESS: u32 = 4;

/// The busiest partition of this process, as its driver sees it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Busiest {
    /// How many times this partition's bytes it orders.
    pub load_ratio: f64,
    /// The mean time between its blocks.
    pub gap: Duration,
}

#[derive(Default)]
pub(super) struct Tempo {
    on_one_host: bool,
    /// Recent proposals, when they went out, and the time that their size explains.
    sent: VecDeque<(Height, Duration, Duration)>,
    /// How much longer than the round trip the last polkas took, with what their size explains, and when the last came.
    excesses: VecDeque<(Duration, Duration)>,
    measured_at: Duration,
    /// The least excess of the last window and of this one, and when this one began.
    baselines: ([Option<Duration>; 2], Duration),
    /// How long a polka takes at best, and a moving average of how much longer.
    best: Duration,
    usual_lateness: Duration,
}

impl Tempo {
    pub fn new(on_one_host: bool) -> Tempo {
        Tempo { on_one_host, ..Tempo::default() }
    }

    pub fn on_proposal(&mut self, height: Height, bytes: usize, now: Duration) {
        if now >= self.measured_at + QUEUE_LIFETIME {
            self.excesses.clear();
            self.usual_lateness = Duration::ZERO;
        }
        let per_byte = if self.on_one_host { TIME_PER_BYTE } else { RELAYED_TIME_PER_BYTE };
        self.sent.drain(..self.sent.len().saturating_sub(SENT_MAX));
        self.sent.push_back((height, now, per_byte * bytes.saturating_sub(LARGE_BLOCK_BYTES) as u32));
    }

    /// The way has failed and was mended, so the polkas of the blocks so far say nothing about load.
    pub fn on_repair(&mut self) {
        self.sent.clear();
    }

    /// `round_trip` is the one within which a quorum of those who vote lies.
    pub fn on_polka(&mut self, height: Height, round_trip: Duration, now: Duration) {
        let Some(&(_, at, for_size)) = self.sent.iter().rev().find(|&&(sent, ..)| sent == height) else { return };
        // A polka that beats the round trip had voters who were thought to be late, and would spoil the baseline.
        let Some(excess) = now.checked_sub(at + round_trip) else { return };
        self.excesses.drain(..self.excesses.len().saturating_sub(POLKAS_PER_MEASURE - 1));
        self.excesses.push_back((excess, for_size));
        self.measured_at = now;
        if now >= self.baselines.1 + BASELINE_WINDOW {
            self.baselines = ([self.baselines.0[1], None], now);
        }
        if for_size.is_zero() {
            self.baselines.0[1] = Some(self.baselines.0[1].map_or(excess, |least| least.min(excess)));
            let least = self.baselines.0.into_iter().flatten().fold(excess, Duration::min);
            // One lost packet counts only so much.
            let late = (excess - least).min(GATHERING_MAX / 2);
            self.best = round_trip + least;
            self.usual_lateness = (self.usual_lateness * (POLKAS_PER_AVERAGE - 1) + late) / POLKAS_PER_AVERAGE;
        }
    }

    /// A base chain's own beat, which no partner can slow. It is a round of votes for pulls, whose bookings take four anyway.
    /// It shrinks by the square root of the batches that are `awaited` for themselves, unless queues show that CPU is short.
    pub fn own_beat(&self, awaited: usize) -> Duration {
        let (round, late) = (self.best.min(GATHERING_MAX), self.usual_lateness);
        (round.div_f64((1.0 + awaited as f64).sqrt()) + BEAT_PER_LATENESS * late).min(round + late)
    }

    /// The least of the last polkas by this measure, beyond a baseline. That is bounded, so that no lasting overload becomes it.
    fn standing(&self, measure: impl Fn((Duration, Duration)) -> Duration) -> Duration {
        let baseline = self.baselines.0.iter().flatten().min().map_or(BASELINE_MAX, |&least| least.min(BASELINE_MAX));
        let least = self.excesses.iter().copied().map(measure).min();
        least.filter(|_| self.excesses.len() == POLKAS_PER_MEASURE).unwrap_or_default().saturating_sub(baseline)
    }

    /// How far behind the validators are.
    fn queue(&self) -> Duration {
        let ignored = if self.on_one_host { SHARED_QUEUE_IGNORED } else { QUEUE_IGNORED };
        self.standing(|(excess, for_size)| excess.saturating_sub(for_size + ignored))
    }

    /// How much later than the best all recent polkas have come, also for their blocks' size. Less load would mend that.
    pub fn lateness(&self) -> Duration {
        self.standing(|(excess, _)| excess)
    }

    /// The least time after a block of this size. A small block costs as much as a full one and keeps fewer clients
    /// waiting, so a quiet partition gives way most.
    pub fn gap_after(
        &self,
        bytes: usize,
        timing: &Timing,
        busiest: Option<Busiest>,
        ambient_delay: Duration,
    ) -> Duration {
        let least = if timing.on_one_host { SHARED_PAUSE_TENTHS_MIN } else { 10 };
        let tenths = (FULL_BLOCK_BYTES * 100 / bytes.max(1)).isqrt().clamp(least, 45) as u32;
        let smallness = tenths.saturating_sub(10);
        (timing.block_interval * (30 + smallness).min(48) / 30).max(giving_way(timing, busiest).unwrap_or_default())
            + (self.queue() * tenths / 10).min(timing.timeout / 4)
            + ambient_delay * smallness / 20
    }
}

/// Most of a full block's cost is its bookings', which no pause saves.
pub(super) fn part_of_beat(bytes: usize, beat: Duration) -> Duration {
    beat.mul_f64(FULL_BLOCK_BYTES.saturating_sub(bytes) as f64 / FULL_BLOCK_BYTES as f64)
}

/// For a given number of blocks in all, the mean wait is least when gaps go by the square root of the loads.
///
/// On one host all partitions draw on the same cores, but only the busy ones' polkas show a shortage: the scheduler runs
/// threads with little work first. So a much quieter partition follows the busiest one's pace.
fn giving_way(timing: &Timing, busiest: Option<Busiest>) -> Option<Duration> {
    let (Busiest { load_ratio, gap }, interval) = (busiest?, timing.block_interval);
    let times = load_ratio.sqrt().clamp(1.0, GIVING_WAY_TIMES_MAX);
    Some(match timing.on_one_host && times >= SHARED_GIVING_WAY_TIMES_MAX {
        true => gap.max(interval).mul_f64(SHARED_GIVING_WAY_TIMES_MAX).min(timing.timeout / 4),
        false => interval.mul_f64(times).min(interval + GIVING_WAY_MAX),
    })
}
