//! How much is worth fetching of an answer that can be checked only when it is whole.

use std::collections::BTreeMap;

use chimera_types::{EXTRACT_BYTES_MAX, Identity};

use crate::context::Context;

/// No more than this is fetched on one validator's word.
pub(super) const UNVOUCHED_BYTES_MAX: u64 = 4 * EXTRACT_BYTES_MAX as u64;

/// The longest answer that each validator has announced.
#[derive(Default)]
pub(crate) struct Claims(BTreeMap<Identity, u64>);

impl Claims {
    pub fn note(&mut self, cx: &Context, from: Identity, length: u64) {
        let claim = self.0.entry(from).or_default();
        *claim = length.max(*claim);
        self.0.retain(|peer, _| cx.members.is_validator(peer));
    }

    /// A very long answer is worth fetching once some correct validator has announced about as much.
    pub fn is_credible(&self, cx: &Context, length: u64) -> bool {
        let fellows = || self.0.iter().filter(|(_, claim)| **claim >= length / 2).map(|(peer, _)| peer);
        let mut sets = cx.recent_sets();
        length <= UNVOUCHED_BYTES_MAX
            || (length <= u32::MAX.into() && sets.any(|set| set.has_correct_among(fellows().copied())))
    }
}
