//! A pool is *private* until one of its units leaves the base chain, or it is marked `shared`. Until then no other
//! partition hears of it. Afterwards all do, since units pass between them without the base chain's knowledge.

use chimera_ops::Lot;
use chimera_types::PartitionId;

use crate::channels::Item;
use crate::state::side::Side;

impl Side {
    pub fn is_private(&self, pool: u32) -> bool {
        self.summary.v2.private_pools.contains(pool)
    }

    /// Tells every other partition of a private pool's policy, as they will be told of each change from now on.
    pub fn disclose(&mut self, pool: u32) {
        if self.is_private(pool) {
            self.summary.v2.private_pools.set(pool, false);
            // The whole of a cap was the base chain's, and must now be divided.
            self.summary.v2.quotas.lift(pool);
            self.new_round(pool).into_iter().for_each(|begin| self.receive(begin));
            for item in self.policy_items(pool) {
                self.peers().into_iter().for_each(|peer| _ = self.send(peer, &item));
            }
        }
    }

    /// Like [`Side::send`], for units of `pool`.
    pub fn send_units(&mut self, to: PartitionId, pool: u32, lot: Lot) -> u64 {
        self.disclose(pool);
        self.introduce_pool(to, pool);
        self.tell_ahead(to, pool);
        self.send(to, &Item::Units(lot))
    }
}
