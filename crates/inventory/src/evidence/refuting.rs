//! What evidence shows to be wrong with the place where a plan would cut a chain.
//!
//! A plan keeps the blocks up to the highest polka, since they may have been decided, and takes its witnesses' word that no
//! others were. Both are presumptions, and a quorum's decision beats them.

use std::collections::BTreeMap;

use chimera_types::{Hash, Height};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Refutation {
    /// Other blocks were decided in place of the kept ones from this height on.
    pub replaced_from: Option<Height>,
    /// The ledger has decided a block that isn't kept, whatever its witnesses say.
    pub lacks_block: bool,
    /// All of the partition's ledgers have, whatever a partner's witnesses say.
    pub lacks_committed_block: bool,
}

impl Refutation {
    pub fn add(&mut self, other: Refutation) {
        other.replaced_from.into_iter().for_each(|height| self.note_replaced(height));
        self.lacks_block |= other.lacks_block;
        self.lacks_committed_block |= other.lacks_committed_block;
    }

    pub(super) fn note_replaced(&mut self, height: Height) {
        self.replaced_from = Some(self.replaced_from.map_or(height, |known| known.min(height)));
    }

    /// Takes in a block that the ledger has decided, above the last that it is known to have. `kept` has the heights of that
    /// one and of the later kept blocks.
    pub(super) fn note_decided(
        &mut self,
        kept: &BTreeMap<Hash, Height>,
        (block, height, parent): (Hash, Height, Hash),
        is_committed: bool,
    ) {
        if kept.contains_key(&block) {
            return;
        }
        // Up to its own height, the decided chain has nothing after its parent.
        let rivals = kept.get(&parent).map_or(height - 1, |parent| parent + 1);
        let decided = kept.values().min();
        let replaced_from = kept.values().filter(|&own| Some(own) != decided && *own >= rivals).min().copied();
        self.add(Refutation { replaced_from, lacks_block: true, lacks_committed_block: is_committed });
    }
}
