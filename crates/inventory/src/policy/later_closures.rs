//! A recovery's lists are written before it is carried out, so they can't foresee the closures that follow it. A base chain
//! records those, and the reopening of a list spares them.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;

use crate::storage::Tree;

/// Both are by pool.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LaterClosures {
    /// Units that a recovery had closed, and that the operator has closed too since.
    pub repeated: Tree<u32, Units>,
    /// Those of bookings that only another ledger has ended or left out. They may well be sold.
    pub overruled: Tree<u32, Units>,
}

impl LaterClosures {
    pub fn of(&self, pool: u32) -> Units {
        let both = [&self.repeated, &self.overruled].into_iter().filter_map(|all| all.get(&pool));
        both.fold(Units::default(), |all, more| all.union(more))
    }

    pub fn forget(&mut self, pool: u32) {
        self.repeated.remove_mut(&pool);
        self.overruled.remove_mut(&pool);
    }
}

/// Changes one pool's units in a table that lists only the pools which have any.
pub fn edit_units(all: &mut Tree<u32, Units>, pool: u32, edit: impl FnOnce(&Units) -> Units) {
    match edit(all.get(&pool).unwrap_or(&Units::default())) {
        none if none.is_empty() => _ = all.remove_mut(&pool),
        units => all.insert_mut(pool, units),
    }
}
