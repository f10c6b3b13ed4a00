//! Buffers that one batch leaves to the next.

use chimera_types::Hash;

use crate::pools::work::Meter;
use crate::storage::Probe;

/// Buffers that one batch leaves to the next.
#[derive(Default)]
pub struct Scratch {
    /// The number of each pool of each booking.
    pub numbers: Vec<u32>,
    /// One for each command's key, and then one for each booking that a command refers to.
    pub probes: Vec<Probe>,
    /// The digest of each command's body.
    pub operations: Vec<Hash>,
    pub bytes: Vec<u8>,
    pub meter: Meter,
}
