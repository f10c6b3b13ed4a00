//! Which blocks earlier recoveries have lost. A recovery that was itself lost has begun the same epoch as the kept one, so only
//! the time tells their blocks apart.

use chimera_types::{Draft, Header, Height, LedgerId, Sets};

use crate::policy::rewinds::{Beginning, Cut, Pause, Pauses, Rewinds, timed};
use crate::state::side::SideSummary;

#[derive(Clone, Default)]
pub(super) struct EarlierLosses {
    ledger: LedgerId,
    beginning: Beginning,
    rewinds: Rewinds,
    pauses: Pauses,
}

impl EarlierLosses {
    pub fn of(ledger: LedgerId, kept: &SideSummary, sets: &Sets) -> EarlierLosses {
        // Only the sets have the epoch of a side that has no block, or that has begun under older rules.
        let epoch = sets.opening(ledger).map_or(0, |opening| opening.set.id.epoch);
        let beginning = Beginning { epoch, ..kept.beginning };
        EarlierLosses { ledger, beginning, rewinds: kept.rewinds.clone(), pauses: kept.pauses.clone() }
    }

    pub fn include_opening_of(&self, Header { draft, .. }: &Header) -> bool {
        draft.link(self.ledger).is_some_and(|link| self.beginning.follows(link.set.epoch, draft.time_ms))
    }

    /// If they include this block, the height from which they may include its ancestors.
    pub fn lost_from(&self, header: &Header) -> Option<Height> {
        let (Draft { height, time_ms, .. }, epoch) = (&header.draft, header.draft.link(self.ledger)?.set.epoch);
        let lost_from = |(cut, pause): (&Cut, Option<&Pause>)| {
            if *height < cut.height {
                let is_later = epoch > cut.epoch || pause.is_some_and(|pause| *time_ms > pause.kept_ms);
                return is_later.then_some(0);
            }
            let resumed_ms = pause.map(|pause| pause.resumed_ms).filter(|&resumed_ms| resumed_ms < u64::MAX);
            (epoch <= cut.epoch || Some(*time_ms) < resumed_ms).then_some(cut.height)
        };
        let cuts = timed(&self.rewinds, &self.pauses).filter_map(lost_from);
        cuts.chain(self.include_opening_of(header).then_some(0)).min()
    }
}
