//! Keeps a side's [old channels](crate::channels::peer_sets) up to date with their peers' validator sets.

use std::sync::Arc;

use chimera_types::{Handover, Network, PartitionId, Sets};

use crate::channels::peer_sets::{LEAD_MAX, STEPS_KEPT, after};
use crate::state::side::{Side, SideSummary};

impl SideSummary {
    pub fn peer_sets(&self, peer: PartitionId) -> Option<&Arc<Sets>> {
        self.channels.get(&peer)?.peer_sets.as_ref()
    }

    /// Whether a handover of the base chain is too far ahead of this side's own set to be recorded yet.
    pub fn is_too_new(&self, network: &Network, handover: &Handover) -> bool {
        handover.header.draft.partition == network.base_chain(self.set.id.ledger)
            && handover.set.id.epoch > self.set.id.epoch.saturating_add(LEAD_MAX)
    }
}

impl Side {
    /// Learns a handover of another partition, and says whether it is that partition's.
    pub fn learn(&mut self, network: &Network, handover: &Arc<Handover>) -> bool {
        let (forgets, own) = (self.summary.rules.forgets_old_sets(), self.summary.set.id);
        let (source, too_new) = (handover.header.draft.partition, self.summary.is_too_new(network, handover));
        let counts = !((forgets && too_new) || self.summary.is_drained(source));
        let Some(channel) = self.summary.channels.get_mut(&source).filter(|_| counts) else { return false };
        let Some(old) = &channel.peer_sets else { return false };
        let Some(mut sets) = after(old, handover) else { return false };
        let is_new = !Arc::ptr_eq(&sets, old);
        if forgets && is_new {
            let lead = sets.latest(own.ledger).id.epoch.saturating_sub(own.epoch) as usize;
            Arc::make_mut(&mut sets)
                .keep_last(STEPS_KEPT + if source == network.base_chain(own.ledger) { lead } else { 0 });
        }
        // What the old set acknowledged can't open the channel any more.
        let must_greet = !channel.is_open && is_new && handover.set == self.summary.set;
        channel.peer_sets = Some(sets);
        if must_greet {
            self.greet(source);
        }
        true
    }
}
