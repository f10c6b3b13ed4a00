//! Which units a booking with `same_units` gets in shared pools.
//!
//! Each partition fills its own rooms from the lowest, so two of them leave more short gaps than one would. A stay
//! therefore takes a room that isn't free on the nights around it, and leaves the long stretches whole.

use chimera_ops::wire::{Bundle, Want};
use chimera_ops::{Neighbours, Units};

use crate::joint::headroom::Headrooms;
use crate::joint::options::offers;
use crate::joint::{Market, rivalry};
use crate::pools::Pools;
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::work::{RUNS_PER_WORK, lookup_work};

/// Of the units that are free in all pools, this many are compared.
const COMPARED_MAX: usize = 256;

impl Market<'_> {
    /// The bundle with listed units in place of `same_units`, where its gateway has named the neighbouring pools.
    pub fn fit_snugly(&mut self, bundle: &Bundle, numbers: &[u32], headrooms: &Headrooms<u32>) -> Option<Bundle> {
        let advice = bundle.advice.as_ref().filter(|_| !rivalry::may_compete(bundle))?;
        let mut fitted = None;
        for Neighbours { choice: at, pools: around } in &advice.neighbours {
            let Some(offer) = offers(bundle, numbers).nth(usize::from(*at)) else { continue };
            // It may have to keep the units that it replaces.
            if offer.numbers.iter().any(|&pool| headrooms.kept.contains_key(&(offer.choice.ledger, pool))) {
                continue;
            }
            let side = &mut self.sides[self.slot(offer.choice.ledger)].state;
            let is_shared = |&pool: &u32| pool != UNKNOWN_POOL && side.is_shared(pool);
            if let (Want::Same(count), true) = (&offer.choice.want, offer.numbers.iter().all(is_shared))
                && let Some(units) = snuggest(&mut side.pools, offer.numbers, *around, usize::from(*count))
            {
                fitted.get_or_insert_with(|| bundle.clone()).choices[usize::from(*at)].want = Want::Units(units);
            }
        }
        fitted
    }
}

fn snuggest(pools: &mut Pools, numbers: &[u32], around: [Option<u32>; 2], count: usize) -> Option<Units> {
    let free = pools.lowest_in_all(numbers, COMPARED_MAX);
    let known = around.map(|pool| pool.filter(|&pool| pool < pools.mark().count && !pools.is_pruned(pool)));
    let [before, after] = known.map(|pool| pool.map(|pool| pools.free(pool).intersection(&free)).unwrap_or_default());
    let lookups: u64 = numbers.iter().map(|&pool| lookup_work(pools.fragments(pool))).sum();
    pools.work += lookups + (free.runs().len() / RUNS_PER_WORK) as u64;
    let (in_neither, in_both) = (free.without(&before).without(&after), before.intersection(&after));
    let in_one = free.without(&in_neither).without(&in_both);
    let best = [&in_neither, &in_one, &in_both].into_iter().flat_map(Units::iter).take(count);
    (free.len() >= count).then(|| best.collect())
}
