//! How many units of capped pools a booking may take.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{Held, Units};
use chimera_types::LedgerId;

/// By ledger and pool. A pool that isn't here has no limit.
pub type Headrooms<Pool> = BTreeMap<(LedgerId, Pool), Headroom>;

/// A booking may have any of the `kept` units of a pool, and so many `others`.
#[derive(Clone)]
pub struct Headroom {
    pub(crate) kept: Units,
    pub(crate) others: usize,
}

impl Headroom {
    /// For an account that `may_hold` so many units in this partition, and `holds` so many. Among those are the `old` units of
    /// the booking to replace, which may stand on beside the new one. A replacement that doesn't grow is always within a cap.
    pub(crate) fn new(may_hold: usize, holds: usize, old: Units, stands: bool) -> Headroom {
        let others = may_hold.saturating_sub(holds);
        if stands {
            Headroom { kept: old, others }
        } else {
            Headroom { kept: Units::default(), others: others + old.len() }
        }
    }

    /// Whether any `count` units are within it.
    pub(crate) fn has_room_for(&self, count: usize) -> bool {
        count <= self.others
    }
}

pub fn units_by_pool<'a>(holds: impl IntoIterator<Item = &'a Held<Var>>) -> BTreeMap<(LedgerId, u32), Units> {
    let mut all = BTreeMap::<_, Units>::new();
    for held in holds {
        let units = all.entry((held.ledger, held.pool.0 as u32)).or_default();
        *units = units.union(&held.units);
    }
    all
}
