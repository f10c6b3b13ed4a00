//! Sending and passing on a side's [fences](crate::policy::fences).

use chimera_types::PartitionId;

use crate::channels::Item;
use crate::policy::fences::Fences;
use crate::state::side::Side;

impl Fences {
    pub fn next(&mut self) -> Item {
        self.sent += 1;
        Item::Fence(self.sent)
    }
}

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
        let Fences { heard, groups, .. } = &mut self.summary.v2.fences;
        heard.insert(source, fence);
        groups.iter_mut().filter(|_| source == base).for_each(|group| _ = group.fence.get_or_insert(fence));
        let has_passed = |fence: u64| others.iter().all(|peer| heard.get(peer).is_some_and(|&last| last >= fence));
        groups.retain(|group| !group.fence.is_some_and(has_passed));
    }
}
