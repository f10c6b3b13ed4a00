//! Holds that have expired only because an earlier recovery had lost their confirmation.
//!
//! Such a hold has given up its units, so it is weighed and listed as a lost booking, whose answer the kept blocks happen
//! to have.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::Key;
use chimera_ops::{BookingState, Effect, Held};
use chimera_types::Height;

use crate::evidence::facts::{Answered, AtTip, Change, Facts, Named};
use crate::policy::restoring::{Kind, Made};
use crate::records::Records;
use crate::records::format::{Name, Ordinal, Role};
use crate::records::live::{Live, legs_of};
use crate::state::book::Book;
use crate::state::side::Side;

impl Facts {
    /// A merge may void the kept blocks above `sure_up_to`.
    pub(super) fn reclaim_expired(&mut self, side: &Side, book: &Book, sure_up_to: Height) {
        let (records, mut holds) = (&book.records, BTreeMap::new());
        for (named, history) in self.keys.iter().filter(|(_, own)| self.follows_cut && own.confirmed_ms() > 0) {
            let name = book.summary.number_of(&named.0).zip(Key::new(&named.1));
            let expired = name.and_then(|(account, key)| Live::before_expiry(records, Name { account, key }));
            let Some((hold, expiry)) = expired else { continue };
            let made_ms = hold.answer.time_ms.0;
            // Lost blocks may have given the key another booking.
            if history.fate(made_ms, None).0.is_confirmed
                && history.answered.as_ref().is_none_or(|own| own.moment.0 == made_ms)
            {
                let is_sure = records.head(expiry).is_some_and(|head| head.height.0 <= sure_up_to);
                holds.insert(hold.ordinal, (named.clone(), hold, is_sure));
            }
        }
        let first = holds.keys().next().copied().unwrap_or(records.len());
        for (named, ..) in (first..records.len()).filter_map(|at| holds.get(&cancelled_in_vain(records, at)?)) {
            self.of(named.clone()).changes.push((u64::MAX, Change::to(BookingState::Cancelled)));
        }
        holds.into_values().for_each(|(named, hold, is_sure)| self.reclaim((side, records), named, hold, is_sure));
    }

    fn reclaim(&mut self, (side, records): (&Side, &Records), named: Named, hold: Live, is_sure: bool) {
        let original = hold.link.map(|link| link.original.0).filter(|&original| original != hold.ordinal);
        let original = original.and_then(|original| Some(records.head(original)?.name.key.to_string()));
        // Only keys that have a history are looked up in the kept blocks.
        original.iter().for_each(|key| _ = self.of((named.0.clone(), key.clone())));
        let own = |held: &&Held<Var>| held.ledger == side.ledger;
        let holds = hold.holds().iter().filter(own).map(|held| self.name_pool(side, held)).collect();
        let (answer, height) = (&hold.answer, records.head(hold.ordinal).map_or(0, |head| head.height.0));
        let made = Made {
            operation: answer.operation,
            verdict: answer.verdict.clone(),
            holds,
            trailer: answer.trailer.clone(),
            legs: answer.trailer.legs,
            labels: answer.trailer.labels.iter().filter(|label| label.ledger == side.ledger).cloned().collect(),
            is_whole: true,
            refers_to: None,
        };
        let (moment, legs) = ((answer.time_ms.0, height, answer.index.0), legs_of(hold.holds()));
        let history = self.of(named);
        history.note_legs(hold.holds());
        history.answered = Some(Answered { moment, kind: Kind::Hold, made, legs, is_in_sequel: false });
        (history.refers_to, history.is_told_in_full, history.has_expired) = (original, true, true);
        (history.may_be_kept, history.at_tip) = (!is_sure, AtTip { has_ended: true, ..AtTip::default() });
    }
}

/// The hold, if this record is of a cancel that found it expired.
fn cancelled_in_vain(records: &Records, at: Ordinal) -> Option<Ordinal> {
    let Role::Amendment(Some(hold)) = records.head(at)?.role else { return None };
    (records.answer(at)?.verdict.effect == Some(Effect::AlreadyExpired)).then_some(hold.0)
}
