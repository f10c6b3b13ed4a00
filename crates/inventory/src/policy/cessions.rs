//! The units of capped pools that have changed [owners](crate::policy::owners) in blocks that may yet be voided.
//!
//! A merge may give a released unit back to its booking, so it counts against that account's cap until the release is
//! settled. Whose it was is known from the owners, unless another account has booked it since.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_types::Height;

use crate::policy::owners::Place;
use crate::storage::Tree;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Cession {
    pub height: Height,
    pub from: u32,
    pub units: Units,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cessions {
    /// They tell whose releases are from this height on. It is 0 under older rules.
    pub since: Height,
    pub pools: Tree<Place, Vec<Cession>>,
}

impl Cessions {
    /// Also forgets the pool's cessions up to the `settled` height.
    pub fn note(&mut self, place: Place, new: Cession, settled: Height) {
        let mut all = Vec::from_iter(self.above(place, settled).cloned());
        match all.iter_mut().find(|old| (old.height, old.from) == (new.height, new.from)) {
            Some(old) => old.units = old.units.union(&new.units),
            None => all.push(new),
        }
        self.pools.insert_mut(place, all);
    }

    pub fn above(&self, place: Place, settled: Height) -> impl Iterator<Item = &Cession> {
        self.pools.get(&place).into_iter().flatten().filter(move |cession| cession.height > settled)
    }
}
