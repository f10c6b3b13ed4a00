//! The end of the channels that older rules had between siblings.
//!
//! What is on such a channel must arrive there. Were it sent another way, a block that is locked already might import it
//! too. So each side's first block of rules 4 sends one *last fence* on each, and nothing ever follows. A channel is
//! *drained* once both fences have crossed it. It then takes no import and hears of no handover.

use chimera_types::PartitionId;

use crate::channels::Item;
use crate::state::side::{Side, SideSummary};

const LAST_FENCE: u64 = u64::MAX;

impl SideSummary {
    pub fn is_drained(&self, peer: PartitionId) -> bool {
        self.siblings.get(peer).has_ended && self.channels.get(&peer).is_none_or(|channel| channel.is_acknowledged())
    }

    /// Whether an old channel from this sibling may still bring something.
    pub fn awaits_last_fence(&self, sibling: PartitionId) -> bool {
        self.channels.contains_key(&sibling) && !self.siblings.get(sibling).has_ended
    }
}

impl Side {
    /// In a side's first block under the rules of the star.
    pub fn leave_mesh(&mut self) {
        if self.partition == self.base {
            return self.presume_all_holders();
        }
        self.old_siblings().into_iter().for_each(|sibling| self.send_last_fence(sibling));
        self.summary.v2.quotas.counts.without_pulls = Default::default();
        self.forget_passed_fences();
    }

    pub fn send_last_fence(&mut self, sibling: PartitionId) {
        self.sending.entry(sibling).or_default().push(&Item::Fence(LAST_FENCE));
    }

    /// Nothing more will come over the old channel from this sibling.
    pub fn note_end_of(&mut self, sibling: PartitionId) {
        self.summary.siblings.get_mut(sibling).has_ended = true;
        self.forget_passed_fences();
    }

    /// Whether units may reach this shared partition after the news that their pool is retired.
    pub fn may_get_late_units(&self) -> bool {
        let mut peers = self.summary.channels.keys();
        !self.summary.rules.forms_a_star()
            || peers.any(|&peer| peer != self.base && self.summary.awaits_last_fence(peer))
    }

    fn forget_passed_fences(&mut self) {
        if !self.may_get_late_units() {
            self.summary.v2.fences = Default::default();
        }
    }

    pub fn old_siblings(&self) -> Vec<PartitionId> {
        self.summary.channels.keys().copied().filter(|&peer| peer != self.base).collect()
    }

    /// Takes a fence that `source` has sent to a shared partition. Older rules [number them](crate::policy::fences).
    pub fn on_fence(&mut self, source: PartitionId, fence: u64) {
        if self.relays_to(source) && fence == LAST_FENCE {
            self.note_end_of(source);
        } else if self.partition != self.base && !self.summary.rules.forms_a_star() {
            self.on_numbered_fence(source, fence);
        }
    }
}
