//! How long threads have lately stood still: leaders', by their heartbeats, and this replica's own.

use std::cell::Cell;
use std::time::Duration;

use chimera_types::Position;

use crate::durations::{MARGIN_MIN, OWN_STALL_MAX, STALL_HALF_LIFE};

/// A long stall is rare even on a starved machine, so it is remembered for this many times its length, by half.
const HALF_LIFE_PER_LENGTH: u32 = 10;
/// One stall can make the longest this many times longer, so that a single pause leaves no lasting mark.
pub(super) const GROWTH_MAX: u32 = 3;

/// The longest recent stall, which fades.
#[derive(Default)]
pub(super) struct Longest {
    length: Duration,
    at: Duration,
}

impl Longest {
    pub fn get(&self, now: Duration) -> Duration {
        if self.length.is_zero() {
            return Duration::ZERO;
        }
        let half_life = STALL_HALF_LIFE.max(HALF_LIFE_PER_LENGTH * self.length).as_millis() as u64;
        let age = now.saturating_sub(self.at).as_millis() as u64;
        // In nanoseconds, since every turn asks several times, and a `Duration` takes three divisions for one.
        let halved = self.length.as_nanos() as u64 >> (age / half_life).min(31);
        Duration::from_nanos(halved - halved / 2 * (age % half_life) / half_life)
    }

    pub fn raise(&mut self, length: Duration, now: Duration) {
        if length > self.get(now) {
            *self = Longest { length, at: now };
        }
    }
}

/// A replica that gets no core, or waits for its disk, can't tell a silent leader from its own deafness. And when it is
/// starved the others probably are too, since they run the same blocks. No peer can forge this measure.
#[derive(Default)]
pub(super) struct OwnStalls {
    /// When the driver was told to begin the next turn.
    turn_due: Cell<Option<Duration>>,
    /// The oldest logged vote that isn't known to be synced, and when it was cast.
    unsynced: Option<(Position, Duration)>,
    longest: Longest,
    /// The last stall that counted, from when until when.
    last: (Duration, Duration),
}

impl OwnStalls {
    pub fn expect_turn(&self, at: Duration) {
        self.turn_due.set(Some(at));
    }

    pub fn on_clock(&mut self, now: Duration) {
        if let Some(due) = self.turn_due.get().filter(|&due| due < now) {
            self.turn_due.set(Some(now));
            self.note(due, now);
        }
    }

    pub fn on_vote_logged(&mut self, position: Position, now: Duration) {
        self.unsynced.get_or_insert((position, now));
    }

    pub fn watch_disk(&mut self, is_durable: impl Fn(Position) -> bool, now: Duration) {
        self.unsynced.take_if(|(position, _)| is_durable(*position));
        self.unsynced.into_iter().for_each(|(_, since)| self.note(since, now));
    }

    fn note(&mut self, from: Duration, now: Duration) {
        let (length, longest) = (now - from, self.longest.get(now));
        if 2 * length > MARGIN_MIN {
            self.longest.raise(length.min(GROWTH_MAX * longest.max(MARGIN_MIN / 2)).min(OWN_STALL_MAX), now);
            self.last = (from, now);
        }
    }

    pub fn longest(&self, now: Duration) -> Duration {
        self.longest.get(now)
    }

    /// How much of the time `since` then the last stall took.
    pub fn lost_since(&self, since: Duration) -> Duration {
        self.last.1.saturating_sub(self.last.0.max(since))
    }
}
