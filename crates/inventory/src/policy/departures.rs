//! The units that a mirror has seen leave for another partition, and that may still be on their way.

use chimera_types::{LedgerId, PartitionId};

use crate::storage::Tree;

/// Units that haven't arrived this long after they left are stuck, and no booking waits for them.
pub const TRANSIT_MS: u64 = 5_000;

/// Something is on its way until partition `to` has received `count` transfers of `ledger` from `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transit {
    pub ledger: LedgerId,
    pub from: PartitionId,
    pub to: PartitionId,
    pub count: u64,
}

/// A mirror's note of the shared pools that units have left lately, since units on their way show in no partition.
#[derive(Clone, Default)]
pub struct Departures {
    /// By pool and by where the block sent anything: the count of transfers, and the time.
    pub by_pool: Tree<(u32, PartitionId), (u64, u64)>,
    pub last_ms: u64,
}
