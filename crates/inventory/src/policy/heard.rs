//! How far a partition has followed its base chain, so that a recovery can tell which of two has the later word.

use borsh::{BorshDeserialize, BorshSerialize};

/// Times of the base chain's blocks. They are 0 until the first import under rules 3.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Heard {
    /// It has all that was sent up to this block.
    all_until_ms: u64,
    /// It has nothing that was sent after this one.
    none_after_ms: u64,
}

impl Heard {
    pub fn note(&mut self, time_ms: u64, has_all: bool) {
        self.none_after_ms = self.none_after_ms.max(time_ms);
        if has_all {
            self.all_until_ms = time_ms;
        }
    }

    pub fn is_surely_before(self, other: Heard) -> bool {
        (1..other.all_until_ms).contains(&self.none_after_ms)
    }
}
