//! The units that pulls have brought into a shared partition, as against those that the operator has placed there.
//!
//! Not every account can reach that partition, so a pulled unit that nobody uses must [go home](crate::local::homing).
//! A clock for each unit would be costly. Instead a pool with such free units is looked at every few seconds, and those go
//! that were free at the last look and haven't been touched since.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::{Run, Units};

use crate::storage::Tree;

/// A pulled unit goes home when it has been free for between once and twice this long.
pub const IDLE_MS: u64 = 5_000;
/// Looks fall due only so often, since each may take a block.
const TICK_MS: u64 = 1_000;
/// In place of a time: the look is due once a block records a verdict.
pub const AT_VERDICT: u64 = u64::MAX;
const POOL_BYTES: u64 = 192;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct PulledUnits {
    /// Booked or not.
    pub all: Units,
    /// There is one while some are free.
    pub look: Option<Look>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Look {
    pub due_ms: u64,
    /// Those that have been free since the look was planned.
    pub idle: Units,
}

impl Look {
    pub fn after(now_ms: u64, idle: Units) -> Look {
        Look { due_ms: now_ms.saturating_add(IDLE_MS + TICK_MS / 2) / TICK_MS * TICK_MS, idle }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Pulled {
    pools: Tree<u32, PulledUnits>,
    /// The looks, by time and pool.
    due: Tree<(u64, u32), ()>,
    bytes: u64,
}

impl PulledUnits {
    fn bytes(&self) -> u64 {
        let idle = self.look.as_ref().map_or(0, |look| size_of_val(look.idle.runs()));
        POOL_BYTES + (size_of_val(self.all.runs()) + idle) as u64
    }
}

impl Pulled {
    pub fn is_empty(&self) -> bool {
        self.pools.is_empty()
    }

    pub fn has(&self, pool: u32) -> bool {
        self.pools.contains_key(&pool)
    }

    pub fn get(&self, pool: u32) -> Option<&PulledUnits> {
        self.pools.get(&pool)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn take(&mut self, pool: u32) -> PulledUnits {
        let Some(units) = self.pools.get(&pool).cloned() else { return PulledUnits::default() };
        self.pools.remove_mut(&pool);
        units.look.iter().for_each(|look| _ = self.due.remove_mut(&(look.due_ms, pool)));
        self.bytes -= units.bytes();
        units
    }

    /// The pool must have none, or they must have been [taken](Pulled::take).
    pub fn put(&mut self, pool: u32, units: PulledUnits) {
        debug_assert!(!self.has(pool));
        if !units.all.is_empty() {
            units.look.iter().for_each(|look| self.due.insert_mut((look.due_ms, pool), ()));
            self.bytes += units.bytes();
            self.pools.insert_mut(pool, units);
        }
    }

    pub fn edit(&mut self, pool: u32, edit: impl FnOnce(&mut PulledUnits)) {
        let mut units = self.take(pool);
        edit(&mut units);
        self.put(pool, units);
    }

    /// A unit's claim may come a block after the unit, so it plans a look too.
    pub fn note_arrival(&mut self, pool: u32, unit: u16, now_ms: u64) {
        self.edit(pool, |units| {
            units.all.insert(Run { first: unit, last: unit });
            units.look.take_if(|look| look.due_ms == AT_VERDICT);
            units.look.get_or_insert_with(|| Look::after(now_ms, Units::default()));
        });
    }

    /// The time and the pool of the first look that has a time.
    pub fn next_look(&self) -> Option<(u64, u32)> {
        self.due.first().map(|(&first, _)| first).filter(|&(due_ms, _)| due_ms != AT_VERDICT)
    }

    /// Makes the looks due that have waited for a verdict.
    pub fn note_verdict(&mut self, now_ms: u64) {
        for pool in Vec::from_iter(self.due.range((AT_VERDICT, 0)..).map(|(&(_, pool), _)| pool)) {
            self.edit(pool, |units| units.look.iter_mut().for_each(|look| look.due_ms = now_ms));
        }
    }
}
