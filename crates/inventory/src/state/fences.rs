//! Passing on a side's [fences](crate::policy::fences).

use chimera_types::PartitionId;

use crate::channels::Item;
use crate::state::side::Side;

impl Side {
    /// Takes a fence that `source` has sent to a shared partition.
    pub fn on_fence(&mut self, source: PartitionId, fence: u64) {
        let base = self.base;
        if self.partition == base {
            return;
        }
        let others: Vec<_> = self.summary.channels.keys().copied().filter(|&peer| peer != base).collect();
        if source == base {
            others.iter().for_each(|&peer| _ = self.send(peer, &Item::Fence(fence)));
        }
        self.summary.v2.fences.on_fence(source, fence, source == base, &others);
    }
}
