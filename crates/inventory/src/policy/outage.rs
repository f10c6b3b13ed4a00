//! How much a side's solo blocks have used of its ledger's quota, and which pools have yet to go home.

use chimera_types::{PartitionId, Rules};

use crate::storage::Tree;

/// About what a replica holds for a block and its quorums, besides their contents.
const BLOCK_BYTES: u64 = 5 << 10;

/// Quiet lasts for this share of the outage so far, so even a year has only about a hundred spells of it.
const QUIET_DIVISOR: u64 = 10;

/// The next joint block forgets it, so no snapshot has it.
#[derive(Clone, Default)]
pub struct Outage {
    /// Replicas differ in what they hold. This is an estimate that they all share.
    bytes: u64,
    /// What blocks of older rules have left out of that.
    uncounted: u64,
    /// The pools below this number have been sent home, but for those that have changed since.
    pub next_pool: u32,
    pub changed: Tree<u32, ()>,
    /// The owners of some capped pool's units were unknown at the last step.
    pub sought_owners: bool,
    /// When another block should come, to send more.
    pub due_ms: Option<u64>,
    /// For how long a recall or a grant is to be the last.
    pub quiet_ms: Option<u64>,
    /// It is long, so pulled units would only go home again.
    pub wants_no_pulls: bool,
    /// The peers that have been told so.
    pub discouraged: Tree<PartitionId, ()>,
}

impl Outage {
    pub fn count_block(&mut self, bytes: u64) {
        self.bytes += BLOCK_BYTES + bytes;
    }

    pub fn count_policies(&mut self, copied_bytes: u64, rules: Rules) {
        self.uncounted += copied_bytes;
        if rules.hushes_solo_sides() {
            self.bytes += std::mem::take(&mut self.uncounted);
        }
    }

    /// In a long outage. Accounts cause recalls, and each takes a block. From seven sixteenths of the quota on those must be rare.
    pub fn note_age(&mut self, age_ms: u64, quota_bytes: u64) {
        self.wants_no_pulls = true;
        self.quiet_ms = (self.bytes >= quota_bytes / 16 * 7).then_some(age_ms / QUIET_DIVISOR);
    }

    pub fn note_change(&mut self, pool: u32) {
        if pool < self.next_pool {
            self.changed.insert_mut(pool, ());
        }
    }

    pub fn has_begun(&self) -> bool {
        self.bytes > 0
    }

    /// Whether a quarter of the quota is used.
    pub fn is_long(&self, quota_bytes: u64) -> bool {
        self.bytes >= quota_bytes / 4
    }

    /// Whether three eighths are. Accounts must not take the ledger to the half at which it is restricted.
    pub fn bars_pulls(&self, quota_bytes: u64) -> bool {
        self.bytes >= quota_bytes / 8 * 3
    }
}
