//! Holds that have expired only because an earlier recovery had lost their confirmation.
//!
//! Such a hold has given up its units, so it is weighed and listed as a lost booking, whose answer the kept blocks happen
//! to have. It stays expired, and is named, if [later blocks](super::late) have built on its expiry.

use std::collections::BTreeSet;

use chimera_ops::codec::Var;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Effect, Held};
use chimera_types::Height;

use crate::evidence::facts::{Answered, AtTip, Facts, Named};
use crate::evidence::late::{name_in, visit_answers};
use crate::policy::restoring::{Kind, Made};
use crate::records::Records;
use crate::records::live::{Live, legs_of};
use crate::state::book::Book;
use crate::state::side::Side;

impl Facts {
    /// A merge may void the kept blocks above `sure_up_to`.
    pub(super) fn reclaim_expired(&mut self, side: &Side, book: &Book, sure_up_to: Height) {
        let (records, mut holds) = (&book.records, Vec::new());
        for (named, history) in self.keys.iter().filter(|(_, own)| self.follows_cut && !own.changes.is_empty()) {
            let expired = name_in(book, named).and_then(|name| Live::before_expiry(records, name));
            let Some((hold, expiry)) = expired else { continue };
            let made_ms = hold.answer.time_ms.0;
            let (fate, _) = history.fate(made_ms, None);
            // Lost blocks may have given the key another booking.
            if (fate.is_confirmed || fate.extended_to_ms > hold.hold_until.0)
                && history.answered.as_ref().is_none_or(|own| own.moment.0 == made_ms)
            {
                holds.push((named.clone(), hold, expiry, fate.is_confirmed));
            }
        }
        let mut given_up = BTreeSet::new();
        let first = holds.iter().map(|&(_, _, expiry, _)| expiry).min().unwrap_or(records.len());
        visit_answers(records, first, |hold, effect, _| {
            given_up.extend((effect == Effect::AlreadyExpired).then_some(hold))
        });
        for (named, hold, expiry, is_confirmed) in holds {
            let own = hold.holds().iter().filter(|held| held.ledger == side.ledger);
            let own = Vec::from_iter(own.map(|held| self.name_pool(side, held)));
            let original = records.original_of(hold.ordinal);
            // Its records may be pruned at any time then.
            let is_retired =
                |held: &Held<Var>| held.ledger == side.ledger && side.pools.get(held.pool.0 as u32).is_retired();
            if is_confirmed
                && original.is_none()
                && !(given_up.contains(&hold.ordinal) || hold.holds().iter().any(is_retired))
            {
                let is_sure = records.head(expiry).is_some_and(|head| head.height.0 <= sure_up_to);
                self.reclaim(records, named, (hold, own), is_sure);
            } else {
                self.leave_expired(named, (original, own), records.note(expiry).0);
            }
        }
    }

    fn reclaim(
        &mut self,
        records: &Records,
        named: Named,
        (hold, holds): (Live, Vec<Held<PoolDigest>>),
        is_sure: bool,
    ) {
        let (answer, height) = (&hold.answer, records.head(hold.ordinal).map_or(0, |head| head.height.0));
        let made = Made {
            operation: answer.operation,
            verdict: answer.verdict.clone(),
            holds,
            trailer: answer.trailer.clone(),
            legs: answer.trailer.legs,
            labels: answer.trailer.labels.iter().filter(|label| label.ledger == self.ledger).cloned().collect(),
            is_whole: true,
            refers_to: None,
        };
        let (moment, legs) = ((answer.time_ms.0, height, answer.index.0), legs_of(hold.holds()));
        let history = self.of(named);
        history.note_legs(hold.holds());
        history.answered = Some(Answered { moment, kind: Kind::Hold, made, legs, is_in_sequel: false });
        (history.refers_to, history.is_told_in_full, history.has_expired) = (None, true, true);
        (history.may_be_kept, history.at_tip) = (!is_sure, AtTip { has_ended: true, ..AtTip::default() });
    }
}
