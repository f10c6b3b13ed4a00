//! How a process keeps a partition's state.

use chimera_types::Workers;

use crate::storage::ColdStorage;

/// About 300,000 ordinary bookings, which a restart replays in about a second.
pub const SNAPSHOT_WORK_DEFAULT: u64 = 4_000_000;
/// About a million bookings, in 110 MB.
pub const HOT_CHUNKS_DEFAULT: usize = 160;

#[derive(Clone)]
pub struct Config {
    /// Keys this process's hash tables. It should be random and secret, and has no effect on the state.
    pub seed: [u8; 16],
    /// Whether to keep each block's outcomes for [`crate::Inventory::receipts`].
    pub keep_receipts: bool,
    /// The least work between two snapshots. It must be the same on all of a partition's replicas.
    pub snapshot_work: u64,
    /// The most that one ledger may keep in a shared partition, and the basic room of an account. It must be the same too.
    pub side_bytes_max: u64,
    /// Usually [`chimera_types::QUOTA_BYTES`]. It must be the same too.
    pub quota_bytes: u64,
    /// Without it all records stay in memory. It has no effect on the state.
    pub cold: Option<ColdStorage>,
}

impl Config {
    /// For a state that is only read, by a command.
    pub(crate) fn in_memory() -> Config {
        let (snapshot_work, side_bytes_max, quota_bytes) = (u64::MAX, u64::MAX, u64::MAX);
        Config { seed: [0; 16], keep_receipts: false, snapshot_work, side_bytes_max, quota_bytes, cold: None }
    }

    pub fn workers(&self) -> Workers {
        self.cold.as_ref().map_or(Workers::ALONE, |cold| cold.piece_store.workers())
    }
}
