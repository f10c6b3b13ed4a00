//! Tells a shared partition when no unit of a retired pool can reach it any more, while it has channels to its siblings.
//! Rules 4 [end those](crate::state::fences).
//!
//! Only a base chain keeps tombstones, and units can pass between two other partitions. So the base chain sends a
//! numbered *fence* after its retirements, and each partition passes that on to the others. A channel keeps its order, so
//! once a fence has come from every peer, nothing that was sent before they knew of those retirements is still on its way.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::wire::PoolDigest;
use chimera_types::PartitionId;

use crate::storage::Tree;

/// While a peer is silent, later retirements join the last group.
const GROUPS_MAX: usize = 16;
const DIGEST_BYTES: u64 = 96;

/// Retirements that wait for one fence.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Group {
    /// When the first of them came.
    since_ms: u64,
    /// `None` until it has come from the base chain.
    fence: Option<u64>,
    /// Those of pools that this partition doesn't have.
    absent: Tree<[u8; 16], ()>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Fences {
    /// On a base chain, how many it has sent.
    sent: u64,
    /// The last that each peer has passed on.
    heard: BTreeMap<PartitionId, u64>,
    /// Oldest first.
    groups: Vec<Group>,
}

impl Fences {
    /// The number of the fence that a base chain sends now.
    pub fn next(&mut self) -> u64 {
        self.sent += 1;
        self.sent
    }

    /// The highest number that this side knows of.
    pub fn last(&self) -> u64 {
        let awaited = self.groups.iter().filter_map(|group| group.fence);
        self.heard.values().copied().chain(awaited).fold(self.sent, u64::max)
    }

    /// A recovered base chain must not use a number again, or that fence would seem to have passed.
    pub fn skip_to(&mut self, last: u64) {
        // Half of the numbers are left, so that none can overflow.
        self.sent = self.sent.max(last.min(u64::MAX / 2));
    }

    /// A fence has come from `source`, which is the base chain or one of the `others`.
    pub fn on_fence(&mut self, source: PartitionId, fence: u64, is_base: bool, others: &[PartitionId]) {
        let Fences { heard, groups, .. } = self;
        heard.insert(source, fence);
        groups.iter_mut().filter(|_| is_base).for_each(|group| _ = group.fence.get_or_insert(fence));
        let has_passed = |fence: u64| others.iter().all(|peer| heard.get(peer).is_some_and(|&last| last >= fence));
        groups.retain(|group| !group.fence.is_some_and(has_passed));
    }

    /// Notes a retirement in a shared partition, with the pool's digest if it is `absent` there.
    pub fn note(&mut self, now_ms: u64, absent: Option<PoolDigest>) {
        if self.groups.len() < GROUPS_MAX && self.groups.last().is_none_or(|last| last.fence.is_some()) {
            self.groups.push(Group { since_ms: now_ms, ..Group::default() });
        }
        if let Some(last) = self.groups.last_mut() {
            last.fence = None;
            absent.into_iter().for_each(|digest| last.absent.insert_mut(digest.0, ()));
        }
    }

    /// Whether a pool that the partition doesn't have was retired, and may yet get units.
    pub fn awaits(&self, digest: &PoolDigest) -> bool {
        self.groups.iter().any(|group| group.absent.contains_key(&digest.0))
    }

    /// No unit can arrive of a pool that was retired before this time.
    pub fn passed_ms(&self) -> u64 {
        self.groups.iter().map(|group| group.since_ms).min().unwrap_or(u64::MAX)
    }

    pub fn bytes(&self) -> u64 {
        self.groups.iter().map(|group| group.absent.size() as u64 * DIGEST_BYTES).sum()
    }
}
