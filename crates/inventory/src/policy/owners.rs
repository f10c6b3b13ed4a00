//! Which account has booked each unit of a capped pool. It is a part of the book, and so is voided with the bookings.
//!
//! Bookings have no index by pool. So when a pool that has bookings gets a cap, a pass goes over the records, a part in
//! each block, and finds out whose they are.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_types::LEDGERS_PER_PARTITION_MAX;

use crate::policy::quotas::{Cap, Round};
use crate::records::format::Ordinal;
use crate::storage::Tree;

/// Each block looks at this many pools, to forget those whose cap is gone.
pub const TIDIED_PER_BLOCK: usize = 16;

/// A side's position in the partition, and a pool.
pub type Place = (usize, u32);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// The owners are known for the caps up to this round.
    pub done: Round,
    /// They will be up to this one, once the records from `next` on have been read.
    pub begun: Round,
    pub next: Ordinal,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    /// By account, the units that it was the last to book in this round. Some may have come free since.
    pub pools: Tree<Place, (Round, Vec<(u32, Units)>)>,
    pub passes: [Pass; LEDGERS_PER_PARTITION_MAX],
    pub next_to_tidy: Place,
}

impl Owners {
    /// Nothing while the owners of some units are unknown.
    pub fn units_of(&self, place: Place, cap: &Cap, account: Option<u32>) -> Option<Units> {
        self.knows_all(place.0, cap).then(|| self.found_so_far(place, cap.round, account))
    }

    pub fn knows_all(&self, slot: usize, cap: &Cap) -> bool {
        !cap.has_older_bookings || self.passes[slot].done >= cap.round
    }

    pub fn found_so_far(&self, place: Place, round: Round, account: Option<u32>) -> Units {
        let own = self.all(place, round).iter().find(|(owner, _)| Some(*owner) == account);
        own.map(|(_, units)| units.clone()).unwrap_or_default()
    }

    pub fn all(&self, place: Place, round: Round) -> &[(u32, Units)] {
        self.pools.get(&place).filter(|(own, _)| *own == round).map_or(&[], |(_, all)| all)
    }
}
