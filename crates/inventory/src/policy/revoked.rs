//! The units whose bookings an operator has revoked since its ledger's first recovery.
//!
//! An order is dropped once it is carried out. But [late evidence](crate::evidence::late) may prove a booking that it would
//! have ended, had a recovery not lost that.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;

use crate::storage::Tree;

/// By pool, the time of the last order on each unit. A pool's entry goes when the pool is pruned.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Revoked(Tree<u32, Orders>);

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Orders(Vec<(u64, Units)>);

/// More would let an operator make each order ever slower. The oldest two then count as one of the later time.
const ORDERS_PER_POOL_MAX: usize = 16;

impl Revoked {
    pub fn note(&mut self, pool: u32, units: &Units, time_ms: u64) {
        let earlier = self.0.get(&pool).into_iter().flat_map(|orders| &orders.0);
        let rest = earlier.map(|(time_ms, own)| (*time_ms, own.without(units))).filter(|(_, own)| !own.is_empty());
        let mut orders = Vec::from_iter(rest.chain([(time_ms, units.clone())]));
        if orders.len() > ORDERS_PER_POOL_MAX {
            let (_, oldest) = orders.remove(0);
            orders[0].1 = orders[0].1.union(&oldest);
        }
        self.0.insert_mut(pool, Orders(orders));
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &Orders)> {
        self.0.iter().map(|(&pool, orders)| (pool, orders))
    }

    pub fn forget(&mut self, pool: u32) {
        self.0.remove_mut(&pool);
    }
}

impl Orders {
    /// Whether one that is later than this time has any of these units.
    pub fn follow(&self, time_ms: u64, units: &Units) -> bool {
        self.0.iter().any(|(later_ms, own)| time_ms < *later_ms && !own.intersection(units).is_empty())
    }
}
