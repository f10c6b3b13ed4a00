//! Keeps a side's channels up to date with their peers' validator sets.

use std::sync::Arc;

use chimera_types::{Handover, Network};

use crate::channels::peer_sets::{LEAD_MAX, STEPS_KEPT};
use crate::state::side::{Side, SideSummary};

impl SideSummary {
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
        let channel = self.summary.channels.get_mut(&source).filter(|_| counts);
        let Some((mut sets, channel)) = channel.and_then(|channel| Some((channel.after(handover)?, channel))) else {
            return false;
        };
        if forgets && !Arc::ptr_eq(&sets, &channel.peer_sets) {
            let lead = sets.latest(own.ledger).id.epoch.saturating_sub(own.epoch) as usize;
            Arc::make_mut(&mut sets)
                .keep_last(STEPS_KEPT + if source == network.base_chain(own.ledger) { lead } else { 0 });
        }
        // What the old set acknowledged can't open the channel any more.
        let must_greet =
            !channel.is_open && !Arc::ptr_eq(&sets, &channel.peer_sets) && handover.set == self.summary.set;
        channel.peer_sets = sets;
        if must_greet {
            self.greet(source);
        }
        true
    }
}
