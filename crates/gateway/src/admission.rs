//! Bounds what is in flight. The HTTP side asks here before it hands an operation to a partition, so a refusal costs the
//! partition's thread nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// About 40,000 ordinary bookings.
pub const WORK_IN_FLIGHT_MAX: u64 = 500_000;
/// What is admitted until writes wait long: about 3,000 bookings, which rides out a change of leader.
pub const WORK_IN_FLIGHT_MIN: u64 = 36_000;
/// What is admitted however slow the partition is: about 50 bookings, which show when it is quicker again.
pub const WORK_IN_FLIGHT_STALLED: u64 = 600;
/// An account's operation is bulky beyond this work, which is that of 32 options of a week's stay, and a journey.
pub const BULKY_WORK_MIN: u64 = 256;
/// Bulky operations have this much room of their own, and use no other. The largest goes alone, and so can delay the
/// ordinary ones in its block but never build a queue before them.
pub const BULKY_WORK_IN_FLIGHT_MAX: u64 = 24_000;
/// What a followed feed keeps while it waits for a change, whatever its page may hold. That makes room for 10,000.
pub const FOLLOWER_WORK: u64 = 50;
pub const BYTES_IN_FLIGHT_MAX: u64 = 32 << 20;
/// Under overload, admission keeps operations from waiting much longer than this.
const WAIT_TARGET_MS: u64 = 750;
/// A wait that no change of leader explains.
const LONG_WAIT_MS: u64 = 4_000;
const PACE_WINDOW_MS: u64 = 500;
/// How long admission stays tight after it last had to be.
const CALM_AFTER_MS: u64 = 2_000;

/// The operations of one kind that are in flight in one partition.
pub struct Gate {
    work_max: AtomicU64,
    work: AtomicU64,
    bytes: AtomicU64,
    operations: AtomicU64,
    refused: AtomicBool,
    /// As much room again, for bookings while they wait for other partitions. Those can be many for as long as an outage lasts.
    aside: Aside,
}

struct Aside {
    work_max: u64,
    work: AtomicU64,
    bytes: AtomicU64,
}

/// The gates of one party, the account or a ledger, in one partition.
pub struct Gates {
    pub writes: Arc<Gate>,
    /// Only the account uses it.
    pub bulky_writes: Arc<Gate>,
    /// Anybody's reads of this ledger's pools.
    pub reads: Arc<Gate>,
    /// This party's reads of its bookings, accounts and feed.
    pub own_reads: Arc<Gate>,
}

/// An operation's share of a gate, until it is dropped.
pub struct Permit {
    gate: Arc<Gate>,
    work: u64,
    bytes: u64,
    is_aside: bool,
}

impl Default for Gates {
    fn default() -> Gates {
        let (writes, reads, own_reads) = Default::default();
        Gates { writes, bulky_writes: Gate::with_room(BULKY_WORK_IN_FLIGHT_MAX).into(), reads, own_reads }
    }
}

impl Default for Gate {
    fn default() -> Gate {
        Gate::with_room(WORK_IN_FLIGHT_MAX)
    }
}

impl Gate {
    pub fn with_room(work_max: u64) -> Gate {
        let (work, bytes, operations, refused) = Default::default();
        let aside = Aside { work_max, work: 0.into(), bytes: 0.into() };
        Gate { work_max: work_max.into(), work, bytes, operations, refused, aside }
    }

    /// Whether it would refuse now, which is then counted as a refusal.
    pub fn refuses(&self) -> bool {
        let full =
            self.work.load(Relaxed) >= self.work_max.load(Relaxed) || self.bytes.load(Relaxed) >= BYTES_IN_FLIGHT_MAX;
        if full {
            self.refused.store(true, Relaxed);
        }
        full
    }

    /// Admits while there is any room, so that the largest operation has the same chance as the smallest.
    pub fn admit(self: &Arc<Gate>, work: u64, bytes: u64) -> Option<Permit> {
        if self.refuses() {
            return None;
        }
        self.work.fetch_add(work, Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
        self.operations.fetch_add(1, Relaxed);
        Some(Permit { gate: self.clone(), work, bytes, is_aside: false })
    }

    pub fn in_flight(&self) -> u64 {
        self.operations.load(Relaxed)
    }
}

impl Permit {
    pub fn work(&self) -> u64 {
        self.work
    }

    /// Gives back all work beyond this.
    pub fn shrink_to(&mut self, work: u64) {
        let spare = self.work.saturating_sub(work);
        self.counters().0.fetch_sub(spare, Relaxed);
        self.work -= spare;
    }

    /// Leaves its room to others until it resumes, and returns whether it has found room to wait.
    pub fn step_aside(&mut self) -> bool {
        let Aside { work_max, work, bytes } = &self.gate.aside;
        if !self.is_aside && work.load(Relaxed) < *work_max && bytes.load(Relaxed) < BYTES_IN_FLIGHT_MAX {
            self.shift();
        }
        self.is_aside
    }

    pub fn resume(&mut self) {
        if self.is_aside {
            self.shift();
        }
    }

    fn shift(&mut self) {
        self.release();
        self.is_aside = !self.is_aside;
        let (work, bytes) = self.counters();
        work.fetch_add(self.work, Relaxed);
        bytes.fetch_add(self.bytes, Relaxed);
    }

    fn release(&self) {
        let (work, bytes) = self.counters();
        work.fetch_sub(self.work, Relaxed);
        bytes.fetch_sub(self.bytes, Relaxed);
    }

    fn counters(&self) -> (&AtomicU64, &AtomicU64) {
        let Gate { work, bytes, aside, .. } = &*self.gate;
        if self.is_aside { (&aside.work, &aside.bytes) } else { (work, bytes) }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.release();
        self.gate.operations.fetch_sub(1, Relaxed);
    }
}

/// Narrows a gate to what the partition finishes within the target wait, for as long as it is overloaded.
#[derive(Default)]
pub struct Throttle {
    window_start_ms: u64,
    finished: u64,
    work_per_s: u64,
    tight_until_ms: u64,
    /// When each window of the last long wait ended, and what it finished.
    windows: VecDeque<(u64, u64)>,
    /// Until then, the gate holds no more than those did.
    backlogged_until_ms: u64,
    is_tight: bool,
}

impl Throttle {
    pub fn finish(&mut self, work: u64) {
        self.finished += work;
    }

    pub fn adjust(&mut self, gate: &Gate, oldest_wait_ms: u64, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.window_start_ms);
        if elapsed_ms >= PACE_WINDOW_MS {
            self.windows.retain(|(end_ms, _)| now_ms < end_ms + LONG_WAIT_MS);
            self.windows.push_back((now_ms, self.finished));
            self.work_per_s = std::mem::take(&mut self.finished) * 1_000 / elapsed_ms;
            self.window_start_ms = now_ms;
        }
        if gate.refused.swap(false, Relaxed) || oldest_wait_ms > WAIT_TARGET_MS {
            self.tight_until_ms = now_ms + CALM_AFTER_MS;
        }
        // The usual room would bring the long waits back, so it returns only once they are short.
        if oldest_wait_ms > if now_ms < self.backlogged_until_ms { WAIT_TARGET_MS } else { LONG_WAIT_MS } {
            self.backlogged_until_ms = now_ms + CALM_AFTER_MS;
        }
        let paced = (self.work_per_s * WAIT_TARGET_MS / 1_000).clamp(WORK_IN_FLIGHT_MIN, WORK_IN_FLIGHT_MAX);
        let work_max = if now_ms < self.backlogged_until_ms { paced.min(self.lately_finished()) } else { paced };
        self.is_tight = now_ms < self.tight_until_ms;
        gate.work_max.store(if self.is_tight { work_max } else { WORK_IN_FLIGHT_MAX }, Relaxed);
    }

    fn lately_finished(&self) -> u64 {
        (self.finished + self.windows.iter().map(|(_, work)| work).sum::<u64>()).max(WORK_IN_FLIGHT_STALLED)
    }

    /// Whether the gate is narrowed, and so must be adjusted even while nothing is in flight.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }
}
