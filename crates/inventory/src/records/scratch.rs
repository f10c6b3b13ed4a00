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
    pub verdicts: Verdicts,
}

/// The verdicts on an older block's evidence that its voters reached with their own charters. See `older/guessing.rs`.
#[derive(Default)]
pub struct Verdicts {
    /// A bit for each. Without a guess, the chain judges.
    pub guess: Option<u8>,
    pub asked: u32,
}

impl Verdicts {
    pub fn next(&mut self) -> Option<bool> {
        self.asked += 1;
        Some(self.guess?.unbounded_shr(self.asked - 1) & 1 == 1)
    }

    pub fn guesses(&self) -> std::ops::RangeInclusive<u8> {
        0..=!u8::MAX.unbounded_shl(self.asked)
    }
}
