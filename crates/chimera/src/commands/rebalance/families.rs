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
    /// Whether it was listed or sold since the last tidying.
    is_current: bool,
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
                sales.is_current = true;
                match leg.len() {
                    1 => sales.single = sales.single.saturating_add(1),
                    _ => sales.linked.extend(directories.iter().cloned()),
                }
            }
        }
    }

    /// The sweep has found this pool on sale.
    pub fn note_listed(&mut self, pool: &str) {
        self.0.get_mut(directory(pool)).into_iter().for_each(|sales| sales.is_current = true);
    }

    /// After a whole sweep of the pools with `prefix`, forgets the directories that have none on sale any more. The sweep
    /// can't tell that of those beyond the prefix, which stay for as long as one of its own is linked to them.
    pub fn tidy(&mut self, prefix: &str) {
        let mut kept = Family::new();
        for (name, sales) in self.0.iter_mut().filter(|(_, sales)| sales.is_current) {
            sales.is_current = false;
            kept.extend(sales.linked.iter().filter(|other| !other.starts_with(prefix)).chain([name]).cloned());
        }
        self.0.retain(|name, _| kept.contains(name));
        self.0.values_mut().for_each(|sales| sales.linked.retain(|name| kept.contains(name)));
    }

    pub fn has_seen_sales(&self, pool: &str) -> bool {
        self.0.contains_key(directory(pool))
    }

    /// Whether only the names speak for this family, and no leg has had several of its pools.
    pub fn is_guess(&self, family: &Family) -> bool {
        family.iter().all(|name| self.0.get(name).is_none_or(|sales| sales.linked.is_empty()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_forgotten_once_a_sweep_finds_none_of_its_pools() {
        let hold = |pool: &str| serde_json::json!({"leg": 0, "ledger": "hotel", "pool": pool, "units": [1]});
        let mut families = Families::default();
        for leg in [["h/1/a", "h/2/a"], ["h/2/a", "other/a"], ["gone/a", "gone/b"]] {
            families.observe(&leg.map(|pool| serde_json::from_value(hold(pool)).unwrap()));
        }
        families.tidy("h/");
        assert_eq!(Vec::from_iter(families.of("h/2/a").unwrap()), ["h/1/", "h/2/", "other/"]);
        families.note_listed("h/2/b");
        families.tidy("h/");
        assert_eq!(Vec::from_iter(families.of("h/2/a").unwrap()), ["h/2/", "other/"]);
        assert_eq!(families.0.len(), 2);
    }
}
