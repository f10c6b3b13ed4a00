//! How long threads have lately stood still: leaders', by their heartbeats, and this replica's own.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Identity, Position};

use super::STALLS_PER_MARGIN;
use crate::context::Context;
use crate::durations::{
    COMMON_STALL_MAX, MARGIN_MAX, MARGIN_MIN, OWN_STALL_MAX, SLOWDOWN_MAX, STALL_HALF_LIFE, STEADY_AFTER,
};

/// A long stall is rare even on a starved machine, so it is remembered for this many times its length, by half.
const HALF_LIFE_PER_LENGTH: u32 = 10;
/// One stall can make the longest this many times longer, so that a single pause leaves no lasting mark.
pub(super) const GROWTH_MAX: u32 = 3;

/// A leader's long stall is remembered for this many times its length, in which many others can have had their turn.
const MEMORY_PER_LENGTH: u32 = 100;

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

    /// Counts a stall up to the `limit`, and returns whether it is long enough to count at all.
    fn grow(&mut self, length: Duration, limit: Duration, now: Duration) -> bool {
        let counts = 2 * length > MARGIN_MIN;
        if counts {
            self.raise(length.min(GROWTH_MAX * self.get(now).max(MARGIN_MIN / 2)).min(limit), now);
        }
        counts
    }
}

/// Stalls too long to forgive any one leader. Once leaders with over a third of a ledger's weight have come back from such,
/// one of them is correct, and the work or the machines are that slow. Another leader would do no better then.
/// It all ends when a leader keeps its pace after a decision.
#[derive(Default)]
pub(super) struct CommonStalls {
    /// The longest of each leader and of this replica, and when it ended.
    by_leader: BTreeMap<Identity, (Duration, Duration)>,
    common: Longest,
    /// The first decision since the last stall, or a leader's word that nothing waits for one.
    decided_at: Option<Duration>,
}

impl CommonStalls {
    pub fn note(&mut self, cx: &Context, leader: Identity, length: Duration) {
        // One that no margin would cover was an outage.
        if !(MARGIN_MAX..STALLS_PER_MARGIN * COMMON_STALL_MAX).contains(&length) {
            return;
        }
        let (now, committee) = (cx.now.monotonic, &cx.members.everyone().committee);
        self.decided_at = None;
        self.by_leader.retain(|_, (length, at)| now < *at + MEMORY_PER_LENGTH * *length);
        let longest = self.by_leader.entry(leader).or_default();
        *longest = (length, now).max(*longest);
        let is_common = |least: &Duration| {
            let stalled = self.by_leader.iter().filter(|(_, (length, _))| length >= least);
            let vouched = committee.vouched(stalled.clone().filter_map(|(leader, _)| committee.index_of(leader)));
            // One validator, however heavy, may just have been paused.
            stalled.count() > 1 && cx.mine().iter().any(|ledger| vouched.contains(ledger))
        };
        let common = self.by_leader.values().map(|&(length, _)| length).filter(is_common).max();
        self.common.raise(common.unwrap_or_default().min(COMMON_STALL_MAX), now);
    }

    pub fn on_decided(&mut self, now: Duration) {
        self.decided_at.get_or_insert(now);
    }

    pub fn on_heartbeat(&mut self, idle: bool, now: Duration) {
        if idle {
            self.on_decided(now);
        }
        if self.decided_at.is_some_and(|at| now >= at + STEADY_AFTER) {
            *self = CommonStalls::default();
        }
    }

    pub fn get(&self, now: Duration) -> Duration {
        self.common.get(now)
    }
}

/// How many times less often a replica does its chores: its recent delays, in units of the least margin. One pause isn't
/// enough to raise it.
#[derive(Default)]
pub(super) struct Slowdown {
    delay: Longest,
    times: u32,
}

impl Slowdown {
    pub fn on_turn(&mut self, delay: Duration, now: Duration) {
        self.delay.grow(delay, SLOWDOWN_MAX * MARGIN_MIN, now);
        self.times = (self.delay.get(now).as_millis() / MARGIN_MIN.as_millis()) as u32;
    }

    /// A thread with little work is seldom late itself, even while the few that everyone talks to are swamped. One stall
    /// delays the answers to all the probes that were `sent` before its end.
    pub fn on_answer(&mut self, sent: Duration, delay: Duration, now: Duration) {
        if sent >= self.delay.at {
            self.on_turn(delay, now);
        }
    }

    pub fn times(&self) -> u32 {
        self.times.max(1)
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
    /// How late all turns have been together.
    pub lateness: Duration,
}

impl OwnStalls {
    pub fn expect_turn(&self, at: Duration) {
        self.turn_due.set(Some(at));
    }

    /// Returns how late it is.
    pub fn on_clock(&mut self, now: Duration) -> Duration {
        let Some(due) = self.turn_due.get().filter(|&due| due < now) else { return Duration::ZERO };
        self.turn_due.set(Some(now));
        self.note(due, now);
        self.lateness += now - due;
        now - due
    }

    pub fn on_vote_logged(&mut self, position: Position, now: Duration) {
        self.unsynced.get_or_insert((position, now));
    }

    pub fn watch_disk(&mut self, is_durable: impl Fn(Position) -> bool, now: Duration) {
        self.unsynced.take_if(|(position, _)| is_durable(*position));
        self.unsynced.into_iter().for_each(|(_, since)| self.note(since, now));
    }

    fn note(&mut self, from: Duration, now: Duration) {
        if self.longest.grow(now - from, OWN_STALL_MAX, now) {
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
