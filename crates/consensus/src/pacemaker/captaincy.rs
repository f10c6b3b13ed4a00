//! A ledger's captain is the leader of its base chain, so that chain judges its convoys too, and one election there replaces
//! it in every partition.

use std::time::Duration;

use chimera_types::LedgerId;

use super::{Pace, Pacemaker, Situation};
use crate::TimeoutReason;
use crate::context::Context;
use crate::durations::{BUSY_FOR, SUSPICION_LIFETIME, TENURE_MIN, progress_deadline};

/// What a validator of an anchor has seen of its captain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conduct {
    /// It has sent a convoy of blocks.
    Sails,
    /// A lent partition waits for it.
    IsAwaited,
    /// A lent partition has waited in vain, and has elected a leader of its own. That took a quorum of each of its ledgers,
    /// so none is dark.
    Starves,
}

impl Pace {
    /// In a lent ballot.
    pub(super) fn watch_captain(
        &mut self,
        situation: &Situation,
        failure: Option<TimeoutReason>,
        late_if_before: Duration,
    ) {
        let stalled_since = self.busy_since.map(|since| since.max(self.history.progressed_at));
        if stalled_since.into_iter().chain(situation.omitted_since).any(|since| since < late_if_before) {
            self.conduct = self.conduct.max(Some(Conduct::IsAwaited));
        }
        self.is_starved =
            !self.has_seen_outage && matches!(failure, Some(TimeoutReason::NoProgress | TimeoutReason::EntryOmitted));
    }

    /// At a base chain.
    pub(super) fn objection_to_captain(&self, now: Duration) -> Option<TimeoutReason> {
        self.starved_at.filter(|&at| now < at + SUSPICION_LIFETIME).map(|_| TimeoutReason::CaptainStarves)
    }
}

impl Pacemaker {
    /// What a shared partition has found of its anchor's captain since the last call.
    pub fn take_conduct(&mut self, anchor: LedgerId) -> Option<Conduct> {
        self.pace(anchor).conduct.take()
    }

    /// Tells a base chain. Returns until when its leader is busy, as it would be for blocks of its own.
    pub fn on_conduct(&mut self, cx: &Context, ledger: LedgerId, conduct: Conduct) -> Duration {
        let (pace, now) = (self.pace(ledger), cx.now.monotonic);
        match conduct {
            Conduct::Sails => {
                pace.service.on_work(now);
                let spell = &mut pace.history.convoys;
                let first = spell.filter(|&(_, last)| now < last + BUSY_FOR).map_or(now, |(first, _)| first);
                *spell = Some((first, now));
                // Otherwise most of a lone booking's messages would be heartbeats.
                if now < first + BUSY_FOR / 2 && !pace.service.is_ending() {
                    return Duration::ZERO;
                }
            }
            // A stall that is older than the term is the last captain's. A faulty partner can stall a partition too, and must
            // not keep the base chain in elections.
            Conduct::Starves
                if now >= pace.entered_at + 2 * progress_deadline(cx.config.timing.timeout)
                    && pace.history.deposed_at.is_none_or(|at| now >= at + TENURE_MIN) =>
            {
                pace.starved_at = Some(now)
            }
            Conduct::Starves | Conduct::IsAwaited => {}
        }
        now + BUSY_FOR
    }
}
