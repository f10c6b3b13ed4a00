//! A hold gets more time, as much as it could have asked for when it was made.
//!
//! That is one more record under the hold's own key. So the hold doesn't [lapse](super::lapses) while that block is
//! unsettled, and a merge that voids the block brings the earlier deadline back.

use chimera_ops::codec::Var;
use chimera_ops::{Effect, ExtendBody, Held, Reason, Units, Verdict};
use chimera_types::LedgerId;

use crate::joint::{Market, Permissions, Refusal};
use crate::records::format::{Label, Ordinal, Role};
use crate::records::live::{Live, why_not_live};
use crate::state::events::Event;

/// Each leaves a record under the hold's key, and looking a key up reads all of its records.
const EXTENSIONS_MAX: usize = 32;

impl Market<'_> {
    /// Fills `verdict`, and returns the role of its key's record.
    pub fn extend(&mut self, permissions: &Permissions, extend: &ExtendBody, verdict: &mut Verdict) -> Role {
        let hold = self.live(permissions.account, &extend.booking);
        let ordinal = hold.as_ref().map_or_else(|(_, ordinal)| *ordinal, |live| Some(live.ordinal));
        let hold = hold.map_err(|(state, _)| (why_not_live(state), None));
        *verdict = match hold.and_then(|hold| self.give_time(permissions, hold, extend.hold_ms.0)) {
            Ok((effect, expires_ms)) => Verdict { effect: Some(effect), expires_ms, ..Verdict::default() },
            Err((reason, leg)) => Verdict { leg, ..Verdict::refused(reason) },
        };
        Role::Amendment(ordinal.map(Var))
    }

    fn give_time(
        &mut self,
        permissions: &Permissions,
        mut hold: Live,
        hold_ms: u64,
    ) -> Result<(Effect, Option<u64>), Refusal> {
        if hold.hold_until.0 == 0 {
            return Ok((Effect::AlreadyConfirmed, None));
        }
        let original = self.check_confirmation(permissions, &hold).map_err(|reason| (reason, None))?;
        let rules = self.book.summary.rules;
        let judged = original.as_ref().filter(|_| rules.offers_fix_holds_of_kept_legs());
        let offered = judged.map_or(0, |old| newly_offered(&hold, old));
        let is_sold =
            |held: &&Held<Var>| offered >> held.leg & 1 == 1 || !hold.has_kept(held, original.as_ref(), rules);
        let mut sold = hold.holds().iter().filter(is_sold);
        if let Some(refusal) = sold.find_map(|held| Some((self.limit_on(&hold, held, hold_ms)?, Some(held.leg)))) {
            return Err(refusal);
        }
        let limit_ms = original.and_then(|old| hold.allowed_until_ms(&old));
        let (records, summary) = (&self.book.records, &self.book.summary);
        let found = records.find(&hold.name, Ordinal::MAX);
        let since_ms = match hold.answer.time_ms.0 {
            // Its first extension stands in for the time that rules 1 didn't record, so that a repeat adds nothing.
            0 if summary.rules.extends_undated_holds() => {
                found.extensions(hold.ordinal).min().map_or(summary.time_ms, |(at, _)| records.note(at).0)
            }
            made_ms => made_ms,
        };
        let until_ms = since_ms.saturating_add(hold_ms).min(limit_ms.unwrap_or(u64::MAX));
        let extensions = found.extensions(hold.ordinal).count();
        if until_ms > hold.hold_until.0 && extensions >= EXTENSIONS_MAX {
            return Err((Reason::TooComplex, None));
        }
        let effect = if self.prolong(&mut hold, until_ms) { Effect::Extended } else { Effect::Unchanged };
        Ok((effect, self.expires_ms(&hold)))
    }

    /// Why its supplier doesn't allow these units to be held for so long. An offer is signed for one `hold_ms`.
    fn limit_on(&self, hold: &Live, held: &Held<Var>, hold_ms: u64) -> Option<Reason> {
        let is_offered = own_offers(hold).any(|label| label.leg == held.leg);
        let most_ms = self.policy(held.ledger, held.pool.0 as u32).and_then(|policy| policy.rules.max_hold_ms);
        is_offered.then_some(Reason::OfferKeys).or(most_ms.filter(|&most| hold_ms > most).map(|_| Reason::MaxHoldMs))
    }

    /// Returns whether it is a hold, and had less time.
    pub fn prolong(&mut self, hold: &mut Live, until_ms: u64) -> bool {
        let gains = (1..until_ms).contains(&hold.hold_until.0);
        if gains {
            self.count_amendment(hold.holds());
            self.record(&hold.name, Event::Extended(hold, until_ms));
            hold.hold_until = Var(until_ms);
        }
        gains
    }
}

/// The labels of the legs whose offers may have been signed for this hold.
fn own_offers(hold: &Live) -> impl Iterator<Item = &Label> {
    let trailer = &hold.answer.trailer;
    trailer.labels.iter().filter(|label| label.offer.is_some() && trailer.inherited_offers >> label.leg & 1 == 0)
}

/// The legs of a held replacement, as bits, whose units the original doesn't have on the same offer.
fn newly_offered(hold: &Live, original: &Live) -> u8 {
    fn units(booking: &Live, leg: u8) -> impl Iterator<Item = (LedgerId, Var, &Units)> {
        booking.holds().iter().filter(move |held| held.leg == leg).map(|held| (held.ledger, held.pool, &held.units))
    }
    let is_carried = |new: &Label| {
        let mut labels = original.answer.trailer.labels.iter();
        labels.any(|old| old.offer == new.offer && units(original, old.leg).eq(units(hold, new.leg)))
    };
    own_offers(hold).filter(|label| !is_carried(label)).fold(0, |bits, label| bits | 1 << label.leg)
}
