//! How far one ledger's chain must grow for validators that have lost their logs.

use std::collections::VecDeque;

use chimera_types::{Hash, Height};

/// An older marker counts as new again, which only costs blocks.
const NONCES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Padding {
    /// A leader must reach this height.
    pub owed_to: Height,
    /// It may reach this one, since it may have seen a marker only when that was repeated.
    pub allowed_to: Height,
    nonces: VecDeque<Hash>,
}

impl Padding {
    /// A busy validator repeats its marker until it sees that in a block, and counts from the first.
    pub fn on_marker(&mut self, nonce: Hash, end: Height) {
        self.allowed_to = self.allowed_to.max(end);
        if !self.nonces.contains(&nonce) {
            self.nonces.truncate(NONCES_MAX - 1);
            self.nonces.push_front(nonce);
            self.owed_to = self.owed_to.max(end);
        }
    }
}
