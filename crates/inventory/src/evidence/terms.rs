//! The deadlines and labels that a replacement's kept legs take over. No certificate shows them.

use chimera_ops::codec::Var;
use chimera_ops::wire::PoolDigest;
use chimera_types::LedgerId;

use crate::policy::restoring::{Made, NO_DEADLINE};
use crate::records::amended::Amended;
use crate::records::format::{Label, Trailer};

/// Its ledger, its number, and that in the booking which is replaced.
pub type KeptLeg = (LedgerId, u8, u8);

/// Those of one booking's legs.
#[derive(Clone, Default)]
pub struct Terms {
    cancel_until: Vec<(u8, Var)>,
    /// If not, a leg that isn't listed has its pools' deadline.
    is_whole: bool,
    labels: Vec<Label>,
}

impl Terms {
    pub fn of_kept(trailer: &Trailer) -> Terms {
        Terms { cancel_until: trailer.cancel_until.clone(), is_whole: true, labels: trailer.labels.clone() }
    }

    pub fn of_lost(made: &Made<PoolDigest>) -> Terms {
        Terms { cancel_until: made.trailer.cancel_until.clone(), is_whole: made.is_whole, labels: made.labels.clone() }
    }

    /// Gives a `leg` of `heir` what the leg `from` had after these amendments.
    pub fn pass_on(&self, amended: &[Amended<PoolDigest>], (ledger, leg, from): KeptLeg, heir: &mut Made<PoolDigest>) {
        let amended = amended.iter().find(|change| change.leg == from);
        let listed = self.cancel_until.iter().find(|(own, _)| *own == from).map(|&(_, until_ms)| until_ms);
        let is_waived = amended.is_some_and(|change| change.waives);
        let deadline = if is_waived { Some(NO_DEADLINE) } else { listed.or(self.is_whole.then_some(NO_DEADLINE)) };
        heir.trailer.cancel_until.extend(deadline.map(|until_ms| (leg, until_ms)));
        // An operator's gateway shows the labels itself.
        if heir.labels.iter().all(|label| label.leg != leg) {
            let old = self.labels.iter().find(|label| label.leg == from).cloned().unwrap_or_default();
            let mark = amended.and_then(|change| change.mark.clone()).unwrap_or(old.mark);
            Label::edit(&mut heir.labels, (ledger, leg), |label| (label.mark, label.offer) = (mark, old.offer));
        }
    }
}
