//! How many units of capped pools a booking may take.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice};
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

/// The first leg by which every choice passes some headroom, whatever units are free. `pools` are the bundle's.
pub fn leg_beyond<Pool: Ord + Copy>(bundle: &Bundle, mut pools: &[Pool], headrooms: &Headrooms<Pool>) -> Option<u8> {
    let mut left = BTreeMap::from_iter(headrooms.iter().map(|(&pool, own)| (pool, own.kept.len() + own.others)));
    for options in bundle.legs().filter(|_| !headrooms.is_empty()) {
        let (ledger, mut within) = (options[0].ledger, Vec::new());
        for choice in options {
            let (own, count) = (pools.split_off(..choice.pools.into())?, choice.want.count());
            let fits = |&pool: &Pool| left.get(&(ledger, pool)).is_none_or(|&left| count <= left);
            within.extend(own.iter().all(fits).then_some((own, count)));
        }
        let Some(least) = within.iter().map(|&(_, count)| count).min() else { return Some(options[0].leg) };
        for &pool in within[0].0.iter().filter(|pool| within.iter().all(|(own, _)| own.contains(pool))) {
            left.entry((ledger, pool)).and_modify(|left| *left = left.saturating_sub(least));
        }
    }
    None
}

/// The fewest units that any choice takes on a ledger.
pub fn least_units(bundle: &Bundle, ledger: LedgerId) -> u64 {
    let units = |choice: &Choice| u64::from(choice.pools) * choice.want.count() as u64;
    bundle
        .legs()
        .filter(|options| options[0].ledger == ledger)
        .filter_map(|options| options.iter().map(units).min())
        .sum()
}
