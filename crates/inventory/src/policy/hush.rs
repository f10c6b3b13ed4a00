//! What a side and its base chain keep while the news of pools is [held back](crate::state::hush).

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::PartitionId;

use crate::storage::Tree;

/// Tells a side's requests for the missed news apart, so that the answer to an earlier one doesn't count.
pub type Ticket = u64;

/// How a side stands with the news of pools. Each end of the channel has its own view.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Hearing {
    #[default]
    Current,
    Hushed,
    CatchingUp(Ticket),
}

/// Only a base chain has this.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct HeldBack {
    /// Those that aren't current.
    pub sides: Tree<PartitionId, Hearing>,
    /// By side and pool. However often a pool changes, it is here once.
    pub missed: Tree<(PartitionId, u32), ()>,
}

impl HeldBack {
    pub fn is_hushed(&self, side: PartitionId) -> bool {
        self.sides.get(&side) == Some(&Hearing::Hushed)
    }

    pub fn pools_of(&self, side: PartitionId) -> impl Iterator<Item = u32> {
        self.missed.range((side, 0)..=(side, u32::MAX)).map(|(&(_, pool), _)| pool)
    }

    /// The sides that have missed a change of this pool.
    pub fn unaware_of(&self, pool: u32) -> impl Iterator<Item = PartitionId> {
        self.sides.keys().copied().filter(move |&side| self.missed.contains_key(&(side, pool)))
    }
}
