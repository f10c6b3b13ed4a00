//! Before rules 4 each of a ledger's partitions had a channel to each other, and units passed between siblings without the base
//! chain's knowledge.

use chimera_types::PartitionId;

use crate::channels::Item;
use crate::channels::introduction::Introduction;
use crate::pools::work::RUNS_PER_WORK;
use crate::state::side::Side;

impl Side {
    /// Tells every other partition of a private pool's policy.
    pub fn disclose_to_mesh(&mut self, pool: u32) {
        if self.summary.v2.private_pools.contains(pool) {
            self.summary.v2.private_pools.set(pool, false);
            self.restart_cap(pool);
            self.send_all(&self.peers(), self.policy_items(pool));
        }
    }

    /// What a sibling says of a pool may arrive before the base chain's word of its policy.
    pub fn introduce_pool(&mut self, to: PartitionId, pool: u32) {
        let policy = self.summary.v2.policies.get(pool).filter(|_| ![self.partition, to].contains(&self.base));
        if let Some(policy) = policy.cloned() {
            self.pools.work += (policy.closed.runs().len() / RUNS_PER_WORK) as u64;
            self.send(to, &Item::FirstPolicy(self.pools.name_text(pool), policy));
        }
    }

    /// Has a new partition and each of the others open a channel to one another.
    pub fn introduce(&mut self, newcomer: PartitionId) {
        let mut others = self.peers();
        others.retain(|peer| *peer != newcomer && !self.summary.newcomers.contains_key(peer));
        for other in others {
            let both =
                [other, newcomer].map(|peer| self.summary.channels[&peer].peer_sets.as_deref().map(Introduction::of));
            if let [Some(old), Some(new)] = both
                && old.is_valid()
                && new.is_valid()
            {
                self.send(newcomer, &Item::Open(old.into()));
                self.send(other, &Item::Open(new.into()));
            }
        }
    }

    /// A shared partition passes the base chain's [fence](crate::policy::fences) on to its siblings.
    pub fn on_numbered_fence(&mut self, source: PartitionId, fence: u64) {
        let (others, is_base) = (self.old_siblings(), source == self.base);
        others.iter().filter(|_| is_base).for_each(|&peer| _ = self.send(peer, &Item::Fence(fence)));
        self.summary.v2.fences.on_fence(source, fence, is_base, &others);
    }
}
