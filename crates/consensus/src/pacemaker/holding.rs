//! The timeout votes that wait for the replica's shift. `replica/leaving.rs` says why.

use std::time::Duration;

use chimera_types::LedgerId;

use super::{Pacemaker, Situation};
use crate::TimeoutReason::{self, BlocksRefused, EntryOmitted, NoProgress, PartnerAbsent, PartnerLeft, SoloWorkDone};
use crate::context::Context;

impl Pacemaker {
    /// Notes and returns whether the votes for this reason must wait. They don't once some ledger has a quorum for a term.
    pub(super) fn hold_back(
        &mut self,
        cx: &Context,
        ledger: LedgerId,
        situation: &Situation,
        reason: Option<TimeoutReason>,
    ) -> bool {
        let is_common = match reason {
            Some(NoProgress | EntryOmitted | BlocksRefused | PartnerLeft | PartnerAbsent) => {
                situation.is_lent && !situation.shunned && !situation.restarted
            }
            other => other == Some(SoloWorkDone),
        };
        let has_begun = || cx.dark.is_empty() && self.term_quorums.highest(cx) > self.view(ledger).0;
        let must_wait = is_common && situation.lacks_shift && !has_begun();
        self.pace(ledger).held_back_at = must_wait.then_some(cx.now.monotonic);
        must_wait
    }

    /// When votes were last found to be due, if they still wait.
    pub fn held_back_at(&self) -> Option<Duration> {
        self.paces.values().filter_map(|pace| pace.held_back_at).max()
    }

    /// The views are to be judged anew.
    pub fn release(&mut self) {
        self.paces.values_mut().for_each(|pace| pace.held_back_at = None);
    }

    pub fn has_failed(&self) -> bool {
        self.paces.values().any(|pace| pace.failed_at.is_some())
    }

    /// A member has gone dark or come back.
    pub fn on_outage(&mut self) {
        self.release();
        self.paces.values_mut().for_each(|pace| pace.has_seen_outage = true);
    }

    pub fn has_seen_outage(&self) -> bool {
        self.paces.values().any(|pace| pace.has_seen_outage)
    }
}
