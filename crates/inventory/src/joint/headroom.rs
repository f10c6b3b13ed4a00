//! How many units a booking may take, under the caps of its pools and the limits of its account.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice, Want};
use chimera_ops::{Held, Units};
use chimera_types::LedgerId;

/// For each ledger whose `max_units` limits a booking's choice, how many units it may add there.
pub type Limits = BTreeMap<LedgerId, usize>;

/// A booking may have any of the `kept` units of a pool, and of the others as many as `caps` and `limits` say.
#[derive(Clone)]
pub struct Headrooms<Pool> {
    pub caps: BTreeMap<(LedgerId, Pool), usize>,
    pub(crate) limits: Limits,
    pub(crate) kept: BTreeMap<(LedgerId, Pool), Units>,
}

impl<Pool> Default for Headrooms<Pool> {
    fn default() -> Self {
        Headrooms { caps: BTreeMap::new(), limits: Limits::new(), kept: BTreeMap::new() }
    }
}

impl<Pool: Ord> Headrooms<Pool> {
    /// `caps` say how many more units the account may hold. It holds the `old` units of the booking to replace, which may
    /// stand on beside the new one. A replacement that doesn't grow is always within a cap.
    pub(crate) fn new(
        mut caps: BTreeMap<(LedgerId, Pool), usize>,
        limits: Limits,
        mut old: BTreeMap<(LedgerId, Pool), Units>,
        stands: bool,
    ) -> Self {
        if !stands {
            caps.iter_mut().for_each(|(pool, room)| *room += old.get(pool).map_or(0, Units::len));
        }
        old.retain(|pool, _| stands && (caps.contains_key(pool) || limits.contains_key(&pool.0)));
        Headrooms { caps, limits, kept: old }
    }

    pub fn is_empty(&self) -> bool {
        self.caps.is_empty() && self.limits.is_empty()
    }
}

pub fn is_held_replacement(bundle: &Bundle) -> bool {
    bundle.replaces.is_some() && bundle.hold_ms.0 > 0
}

/// Whether some of a booking's choices may be within a cap that others pass.
pub fn has_choice_under_caps(bundle: &Bundle) -> bool {
    let has_same_units = || bundle.choices.iter().any(|choice| matches!(choice.want, Want::Same(_)));
    bundle.has_alternatives() || (is_held_replacement(bundle) && has_same_units())
}

/// How far the account would be below each ledger's `max_units` without these units, all of which count against it.
pub fn rooms_without(
    rooms: impl Iterator<Item = (LedgerId, usize)>,
    counted: BTreeMap<(LedgerId, u32), Units>,
) -> impl Iterator<Item = (LedgerId, usize)> {
    rooms.map(move |(ledger, room)| {
        (ledger, counted.range((ledger, 0)..=(ledger, u32::MAX)).fold(room, |room, (_, units)| room + units.len()))
    })
}

/// `rooms` say how many units each ledger's `max_units` lets the booking add.
pub fn limits(bundle: &Bundle, rooms: impl Iterator<Item = (LedgerId, usize)>) -> Limits {
    let most = |ledger| sizes(bundle, ledger).filter_map(Iterator::max).sum();
    let has_choice = is_held_replacement(bundle) || bundle.has_alternatives();
    rooms.filter(|&(ledger, room)| has_choice && room < most(ledger)).collect()
}

/// The first of these ledgers whose `max_units` every choice passes. The `rooms` are those without the units that it replaces.
pub fn ledger_beyond(bundle: &Bundle, mut rooms: impl Iterator<Item = (LedgerId, usize)>) -> Option<LedgerId> {
    rooms.find(|&(ledger, room)| least_units(bundle, ledger) > room).map(|(ledger, _)| ledger)
}

fn least_units(bundle: &Bundle, ledger: LedgerId) -> usize {
    sizes(bundle, ledger).filter_map(Iterator::min).sum()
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
    let kept = |pool| headrooms.kept.get(&pool).map_or(0, Units::len);
    let mut left = BTreeMap::from_iter(headrooms.caps.iter().map(|(&pool, others)| (pool, kept(pool) + others)));
    for options in bundle.legs().filter(|_| !headrooms.caps.is_empty()) {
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

/// For each leg on a ledger, how many units each of its options takes.
fn sizes(bundle: &Bundle, ledger: LedgerId) -> impl Iterator<Item = impl Iterator<Item = usize>> {
    let units = |choice: &Choice| usize::from(choice.pools) * choice.want.count();
    bundle.legs().filter(move |options| options[0].ledger == ledger).map(move |options| options.iter().map(units))
}
