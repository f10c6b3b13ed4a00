//! Whether a partition has any unbooked unit of a pool, in a form that stays true until a block stirs that pool.

use chimera_ops::wire::PoolDigest;
use chimera_types::{LedgerId, PartitionId};

use crate::extracts::mirror::Stir;
use crate::inventory::Inventory;
use crate::reads::View;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shelf {
    /// Committed blocks have booked all that is here, and no later block touches the pool.
    Bare,
    /// It depends on blocks that aren't committed.
    Unsettled,
    /// Some unit is unbooked whatever becomes of those. It may be closed.
    Stocked,
}

impl Inventory {
    pub fn shelf(&self, ledger: LedgerId, pool: &PoolDigest) -> Shelf {
        // A rival block can take effect without being applied anew.
        let Some(side) = self.side(ledger).filter(|_| !self.is_forked(ledger)) else { return Shelf::Unsettled };
        let Some(pool) = side.state.pools.find(pool) else { return Shelf::Bare };
        let start = self.pending(View::Decided, side.decided()).start;
        let touched = side.state.pools.touched_since(pool, start.min(self.mark(View::Committed, side).pools.journal));
        let free = side.state.pools.free(pool);
        match (free.count() > free.intersection(&touched).len(), touched.is_empty()) {
            (true, _) => Shelf::Stocked,
            (false, true) => Shelf::Bare,
            (false, false) => Shelf::Unsettled,
        }
    }

    /// Whether the side has blocks that its present state doesn't descend from.
    pub fn is_forked(&self, ledger: LedgerId) -> bool {
        self.side(ledger).is_some_and(|side| side.blocks_if_forked().next().is_some())
    }

    /// Before this time no booked unit reads as pending for being in an overdue hold.
    pub fn first_overdue_ms(&self) -> Option<u64> {
        let standing = self.last_standing(View::Decided).0;
        let first_ms = standing.summary.mirrored.first_deadline_ms.or(standing.first_deadline_ms)?;
        Some(if self.overdue_at_ms(View::Decided.at(0)) == Some(0) { first_ms } else { 0 })
    }

    /// What a mirror's blocks have stirred since the last call, unless it has lost track or wasn't told to `go_on`.
    pub fn take_stirs(&mut self, go_on: bool) -> Option<Vec<Stir>> {
        std::mem::replace(&mut self.mirror.as_mut()?.stirs, go_on.then(Vec::new))
    }

    /// At a base chain: whether [`Inventory::holders`] has this partition.
    pub fn is_holder(&self, ledger: LedgerId, pool: &PoolDigest, partition: PartitionId) -> bool {
        self.find_pool(ledger, pool).is_some_and(|(side, pool)| side.is_told_of(partition, pool))
    }

    /// At a base chain: grows whenever it learns what an alias stands for, or [stocks](Inventory::has_stocked) a further partition.
    pub fn holders_version(&self) -> u64 {
        let side = &self.sides[0];
        let names = [&side.state.summary, &side.decided().summary].map(|own| own.openings.aliases.count());
        names[0] + names[1] + side.decided().summary.holders.stocked_count()
    }

    /// Whether [`Inventory::peers`] has this partition.
    pub fn has_peer(&self, ledger: LedgerId, peer: PartitionId) -> bool {
        let (key, side) = (self.channel_key(peer), self.side(ledger).map(|side| &side.decided().summary));
        side.is_some_and(|side| side.reaches(key) && !side.is_drained(key)) && self.resolve(key) == peer
    }
}
