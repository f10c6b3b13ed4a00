//! Bounds what is in flight. The HTTP side asks here before it hands an operation to a partition, so a refusal costs the
//! partition's thread nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// About 40,000 ordinary bookings.
pub const WORK_IN_FLIGHT_MAX: u64 = 500_000;
/// What is admitted however slow the partition is: about 3,000 bookings, which rides out a change of leader.
pub const WORK_IN_FLIGHT_MIN: u64 = 36_000;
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
        Gate { work_max: work_max.into(), work, bytes, operations, refused }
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
        Some(Permit { gate: self.clone(), work, bytes })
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
        self.gate.work.fetch_sub(spare, Relaxed);
        self.work -= spare;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate.work.fetch_sub(self.work, Relaxed);
        self.gate.bytes.fetch_sub(self.bytes, Relaxed);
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
}

impl Throttle {
    pub fn finish(&mut self, work: u64) {
        self.finished += work;
    }

    pub fn adjust(&mut self, gate: &Gate, oldest_wait_ms: u64, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.window_start_ms);
        if elapsed_ms >= PACE_WINDOW_MS {
            self.work_per_s = std::mem::take(&mut self.finished) * 1_000 / elapsed_ms;
            self.window_start_ms = now_ms;
        }
        if gate.refused.swap(false, Relaxed) || oldest_wait_ms > WAIT_TARGET_MS {
            self.tight_until_ms = now_ms + CALM_AFTER_MS;
        }
        let paced = (self.work_per_s * WAIT_TARGET_MS / 1_000).clamp(WORK_IN_FLIGHT_MIN, WORK_IN_FLIGHT_MAX);
        gate.work_max.store(if now_ms < self.tight_until_ms { paced } else { WORK_IN_FLIGHT_MAX }, Relaxed);
    }
}
