//! Keeps a plan to a booking's earlier options, by barring the later ones.

use chimera_ops::Units;
use chimera_ops::wire::{Bundle, Choice};

use crate::inventory::Inventory;
use crate::state::side::Side;

impl Inventory {
    /// For each leg, the rank of the first option that a booking must look for elsewhere before it takes a later one. That is
    /// neither barred in `own` nor ruled out.
    pub fn first_shared(&self, bundle: &Bundle, own: &[Option<Units>]) -> Vec<Option<u8>> {
        let may_be_elsewhere = |(side, pool): (&Side, u32)| side.is_shared(pool) || side.may_be_untold(pool);
        let mut pools = self.find_pools(bundle).zip(own);
        let of_leg = |(leg, options): (usize, &[Choice])| {
            let (mut first, ruled_out) = (None, bundle.ruled_out().get(leg).copied().unwrap_or(0));
            for (rank, choice) in (0..).zip(options) {
                let (mut is_elsewhere, mut is_barred) = (false, false);
                for (found, units) in pools.by_ref().take(choice.pools.into()) {
                    is_elsewhere |= found.is_some_and(may_be_elsewhere);
                    is_barred |= units.is_none();
                }
                first = first.or((is_elsewhere && !is_barred && rank >= ruled_out).then_some(rank));
            }
            first
        };
        bundle.legs().enumerate().map(of_leg).collect()
    }

    /// What is `own`, with each leg's options barred after its [first shared](Inventory::first_shared) one.
    pub fn up_to_first_shared(&self, bundle: &Bundle, own: Vec<Option<Units>>) -> Vec<Option<Units>> {
        if !bundle.has_alternatives() {
            return own;
        }
        let first = self.first_shared(bundle, &own);
        keep_first(bundle, own, |leg| first[leg].map_or(u8::MAX, |rank| rank + 1))
    }
}

/// Bars all but the first `count` options of each leg.
pub fn keep_first(bundle: &Bundle, mut supply: Vec<Option<Units>>, count: impl Fn(usize) -> u8) -> Vec<Option<Units>> {
    let mut rest = &mut supply[..];
    for (leg, options) in bundle.legs().enumerate() {
        for (rank, choice) in (0..).zip(options) {
            let units = rest.split_off_mut(..choice.pools.into()).unwrap_or_default();
            if rank >= count(leg) {
                units.fill(None);
            }
        }
    }
    supply
}
