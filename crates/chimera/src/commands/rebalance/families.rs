//! Which pools are sold together, such as a room's nights or a seat's sectors. Their units must stay together.
//!
//! Pools whose names agree up to the last `/` are taken to be sold together until their sales show otherwise, and so are
//! any that one leg has booked.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::Hold;

/// This many legs of a single pool, and none of several, show that a directory's pools are sold singly.
pub const SINGLE_SALES_MIN: u32 = 8;

/// Directories, each with its last `/`, and the names of pools that are in none.
pub type Family = BTreeSet<String>;

#[derive(Default)]
struct Sales {
    single: u32,
    /// The directories that have shared a leg with this one, itself too.
    linked: Family,
}

#[derive(Default)]
pub struct Families(BTreeMap<String, Sales>);

pub fn directory(pool: &str) -> &str {
    pool.rfind('/').map_or(pool, |slash| &pool[..=slash])
}

impl Families {
    /// Learns from one booking's holds.
    pub fn observe(&mut self, holds: &[Hold]) {
        for leg in holds.chunk_by(|one, other| one.leg == other.leg) {
            let directories: Family = leg.iter().map(|hold| directory(&hold.pool).into()).collect();
            for name in &directories {
                let sales = self.0.entry(name.clone()).or_default();
                match leg.len() {
                    1 => sales.single = sales.single.saturating_add(1),
                    _ => sales.linked.extend(directories.iter().cloned()),
                }
            }
        }
    }

    pub fn has_seen_sales(&self, pool: &str) -> bool {
        self.0.contains_key(directory(pool))
    }

    /// Nothing for a pool that is known to be sold by itself.
    pub fn of(&self, pool: &str) -> Option<Family> {
        let own = directory(pool);
        if self.0.get(own).is_some_and(|sales| sales.linked.is_empty() && sales.single >= SINGLE_SALES_MIN) {
            return None;
        }
        let (mut family, mut unvisited) = (Family::new(), vec![own]);
        while let Some(name) = unvisited.pop() {
            if family.insert(name.into()) {
                unvisited.extend(self.0.get(name).into_iter().flat_map(|sales| &sales.linked).map(String::as_str));
            }
        }
        Some(family)
    }
}

/// A family's free and booked units in one partition, over all of its pools.
#[derive(Debug, Clone, Copy, Default)]
pub struct Totals {
    pub free: u64,
    pub booked: u64,
}

/// Whether demand is so one-sided that units may move. On a resort's stays, each milder test that was tried turned more
/// guests away than moving nothing, at least at times. See journal/rebalancing.md.
pub fn is_one_sided(from: Totals, to: Totals) -> bool {
    from.booked == 0 && to.booked > 0 && to.booked >= to.free
}
