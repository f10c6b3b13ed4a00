//! All that accounts have sent to a solo partition takes solo blocks there. So in a long outage it asks its peers for quiet.

use chimera_types::PartitionId;

use crate::channels::{Item, NO_PULLS};
use crate::state::side::Side;

impl Side {
    /// Answers units that were pulled from `source`. No booking could use them before the merge. A hush has said so already.
    pub fn discourage_pulls(&mut self, source: PartitionId) {
        if self.summary.outage.wants_no_pulls && !self.summary.is_stale() && !self.relays_to(source) {
            self.send(source, &Item::Rules(NO_PULLS));
            self.summary.outage.discouraged.insert_mut(source, ());
            self.summary.v2.pulls.urgent_sends += 1;
        }
    }

    pub fn heed_wish_for_no_pulls(&mut self, source: PartitionId) {
        if self.summary.rules.proves_refusals() && !self.relays_to(source) {
            self.summary.v2.quotas.counts.without_pulls.insert_mut(source, ());
        }
    }

    /// In a joint block: takes back the wishes of the outage before it.
    pub fn end_quiet(&mut self) {
        let outage = &mut self.summary.outage;
        if !std::mem::take(&mut outage.wants_no_pulls) {
            return;
        }
        let mut peers =
            Vec::from_iter(outage.discouraged.keys().copied().chain(outage.quiet_ms.take().map(|_| self.base)));
        peers.retain(|&peer| !self.relays_to(peer));
        for peer in peers {
            self.greet(peer);
            self.summary.v2.pulls.urgent_sends += 1;
        }
    }

    /// For a peer that has greeted, or whose greeting a recovery may have dropped.
    pub fn forget_wishes_of(&mut self, peer: PartitionId) {
        let counts = &mut self.summary.v2.quotas.counts;
        counts.quiet_until_ms.remove_mut(&peer);
        counts.without_pulls.remove_mut(&peer);
    }
}
