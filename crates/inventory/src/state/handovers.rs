//! How a shared partition takes up its base chain's next set. An epoch has the same set in all of a ledger's partitions, so the
//! side's own validators are the ones who must have signed.

use std::sync::Arc;

use chimera_types::{Handover, Sets};

use crate::channels::peer_sets::STEPS_KEPT;
use crate::state::side::Side;

/// A recovery can leap over the handovers that a side keeps, if the base chain's own disks have lost them. A ledger has few
/// listed partitions, but may have hundreds of opened ones, so those keep only so many.
const KEPT_IF_OPENED: usize = 4;

impl Side {
    /// Whether the side's present set has decided this handover on the base chain.
    pub fn is_next_handover(&self, handover: &Arc<Handover>) -> bool {
        Sets::starting(self.network.clone(), self.base, vec![self.summary.set.clone()]).adopt(handover) == Ok(true)
    }

    /// Takes note of the base chain's next handover, and says whether it is that.
    pub fn take_handover(&mut self, handover: &Arc<Handover>) -> bool {
        if !self.summary.rules.voters_check_imports() {
            return self.learn(&self.network.clone(), handover);
        }
        let is_next = self.is_next_handover(handover);
        if is_next {
            let most = if self.partition.is_opened() { KEPT_IF_OPENED } else { STEPS_KEPT };
            let kept = Arc::make_mut(&mut self.summary.base_handovers);
            kept.push(handover.clone());
            kept.drain(..kept.len().saturating_sub(most));
        }
        is_next
    }
}
