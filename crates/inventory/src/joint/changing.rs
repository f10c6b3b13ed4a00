//! The old partition's part in a [change of suppliers](chimera_ops::TripChange): its intent, and its finish.
//!
//! The intent judges whether the legs may go, and the finish judges nothing. So once the new legs are booked elsewhere, no mark,
//! amendment, suspension or retirement can keep the old ones. Only the intent's expiry can, which no deadline of theirs precedes.

use chimera_ops::codec::Var;
use chimera_ops::wire::Key;
use chimera_ops::{
    BookingState, DECISION_MARGIN_MS, Effect, FinishBody, INTENT_MS, IntentBody, IntentState, Reason, Verdict,
};

use crate::joint::{Market, Permissions, Refusal};
use crate::records::format::{Answer, Name, Ordinal, Role};
use crate::records::intent::{Intent, Intention};
use crate::records::live::{Live, legs_of};
use crate::state::events::Event;

impl Market<'_> {
    /// Fills `answer`, and returns the role of its key's record.
    pub fn intend(&mut self, permissions: &Permissions, (key, body): (&Key, &IntentBody), answer: &mut Answer) -> Role {
        if let Some(role) = self.finish_of(permissions.account, key) {
            // A recovery has restored its finish alone. The repeat goes on to the decision, and to that.
            answer.verdict = intended(self.book.summary.time_ms);
            return role;
        }
        let booking = match self.standing(Some((permissions.account, &body.booking)), answer) {
            Ok(booking) => booking,
            Err(role) => return role,
        };
        let kept = body.kept.iter().fold(0, |bits, (_, leg)| bits | 1 << leg);
        match self.judge_intent(permissions, &booking, (body, kept)) {
            Ok(until_ms) => {
                // A recovery opens it again from these.
                (answer.verdict, answer.trailer.legs.kept) = (intended(until_ms), kept);
                answer.trailer.remarks.terms = Some(body.sealed);
                self.open_intent(&booking, key, answer);
            }
            Err((reason, leg)) => answer.verdict = Verdict { leg, ..Verdict::refused(reason) },
        }
        Role::Amendment(Some(Var(booking.ordinal)))
    }

    /// The role of the record that has finished the change with this key, if one has.
    fn finish_of(&self, account: Var, change: &Key) -> Option<Role> {
        let name = |is_booked| Name { account, key: FinishBody::key(change, is_booked) };
        let first = [true, false].into_iter().find_map(|own| self.book.records.find(&name(own), Ordinal::MAX).first);
        first.map(|(_, head)| head.role).filter(|role| matches!(role, Role::Amendment(_)))
    }

    /// Returns when it expires. A refusal names a leg of the old booking.
    fn judge_intent(
        &self,
        permissions: &Permissions,
        booking: &Live,
        (body, kept): (&IntentBody, u8),
    ) -> Result<u64, Refusal> {
        let is_hold = (booking.hold_until.0 > 0).then_some(Reason::Unconfirmed);
        if let Some(reason) =
            permissions.barred.or(is_hold).or(booking.why_not_replaceable(self.partner(booking).as_ref(), true))
        {
            return Err((reason, None));
        }
        let lacks = |kept: &&(_, u8)| booking.holds().iter().all(|held| (held.ledger, held.leg) != **kept);
        if let Some(&(_, leg)) = body.kept.iter().find(lacks) {
            return Err((Reason::UnknownLeg, Some(leg)));
        }
        let now_ms = self.book.summary.time_ms;
        match booking.fixed_leg(!kept, now_ms + DECISION_MARGIN_MS) {
            Some((reason, leg)) => Err((reason, Some(leg))),
            None => Ok(booking.first_deadline_ms(!kept).unwrap_or(u64::MAX).min(now_ms + INTENT_MS)),
        }
    }

    /// `answer` is that of the intent with this key.
    fn open_intent(&mut self, booking: &Live, key: &Key, Answer { verdict, trailer, .. }: &Answer) {
        if let Some((until_ms, sealed)) = verdict.expires_ms.zip(trailer.remarks.terms) {
            let intention = Intention { key: key.clone(), kept: trailer.legs.kept, sealed };
            self.record(&booking.name, Event::Intended(booking, &intention, until_ms));
        }
    }

    /// The open intent that a finish with this key would end.
    pub(super) fn intent_to_finish(&self, account: Var, (key, body): (&Key, &FinishBody)) -> Option<Intent> {
        let found = self.book.records.find(&Name { account, key: body.booking.clone() }, Ordinal::MAX);
        let intent = self.book.records.intent(found.open_intent()?)?;
        (FinishBody::key(&intent.intention.key, body.is_booked) == *key).then_some(intent)
    }

    /// Fills `answer`, and returns the role of its key's record.
    pub fn finish(&mut self, account: Var, (key, body): (&Key, &FinishBody), answer: &mut Answer) -> Role {
        let booking = self.live(account, &body.booking);
        let ordinal = booking.as_ref().map_or_else(|(_, ordinal)| *ordinal, |live| Some(live.ordinal));
        let intent = self.intent_to_finish(account, (key, body));
        match intent.filter(|intent| self.book.summary.time_ms < intent.until_ms) {
            None => answer.verdict = Verdict::refused(Reason::ChangeExpired),
            Some(intent) if body.is_booked => {
                answer.verdict.effect = Some(Effect::Changed);
                booking.iter().for_each(|booking| self.give_up_legs(booking, intent.intention.kept, answer));
                self.record(&intent.name, Event::Finished(&intent, IntentState::Confirmed));
            }
            Some(intent) => {
                answer.verdict.effect = Some(Effect::Abandoned);
                self.drop_intent(&intent, IntentState::Cancelled);
            }
        }
        Role::Amendment(ordinal.map(Var))
    }

    fn give_up_legs(&mut self, booking: &Live, kept: u8, answer: &mut Answer) {
        answer.holds.extend(booking.holds().iter().filter(|held| kept >> held.leg & 1 == 0).cloned());
        // Its record can outlast the booking's, and must not outlast the pools.
        self.sides.iter_mut().for_each(|side| side.state.note_kept(&answer.holds));
        match legs_of(answer.holds.iter()) {
            0 => {}
            all if all == booking.legs() => self.end(booking, BookingState::Cancelled),
            some => self.release_legs(booking, some, None),
        }
    }

    /// The booking is as it was, so a revocation that took only legs which were to go now has its full effect. Returns how many
    /// pools that may have freed.
    pub(super) fn drop_intent(&mut self, intent: &Intent, state: IntentState) -> usize {
        let records = &self.book.records;
        let why = records.find(&intent.name, Ordinal::MAX).revocation_since(records, intent.booking, intent.ordinal);
        let booking = Live::at(records, intent.booking, Ordinal::MAX);
        let ending = booking.filter(|booking| why.is_some() && !booking.answer.trailer.legs.are_revoked_singly);
        ending.iter().for_each(|booking| self.end_because(booking, BookingState::Revoked, why.as_ref()));
        self.record(&intent.name, Event::Finished(intent, state));
        ending.map_or(1, |booking| booking.holds().len())
    }

    /// For the restored `answer` of this key: opens or ends its intent, if it had one. The booking's own story releases the legs.
    pub(super) fn restore_step_of_change(&mut self, name: &Name, key: &Key, answer: &Answer) {
        let finish = |is_booked| FinishBody { booking: name.key.clone(), is_booked };
        match answer.verdict.effect {
            Some(Effect::Intended) => {
                // Its story has come first, with any later end. An intent outlasts that.
                let records = &self.book.records;
                let standing = Live::find(records, name.clone(), Ordinal::MAX).ok();
                let is_free = standing.as_ref().is_none_or(|booking| self.partner(booking).is_none())
                    && records.find(name, Ordinal::MAX).open_intent().is_none()
                    && self.finish_of(name.account, key).is_none();
                let booking = standing.or_else(|| Some(Live::before_end(records, name.clone())?.0));
                if let Some(booking) = booking.filter(|booking| is_free && booking.hold_until.0 == 0) {
                    self.open_intent(&booking, key, answer);
                }
            }
            Some(Effect::Changed) if let Some(intent) = self.intent_to_finish(name.account, (key, &finish(true))) => {
                self.record(name, Event::Finished(&intent, IntentState::Confirmed));
            }
            Some(Effect::Abandoned)
                if let Some(intent) = self.intent_to_finish(name.account, (key, &finish(false))) =>
            {
                self.drop_intent(&intent, IntentState::Cancelled);
            }
            _ => {}
        }
    }

    /// Whether a revocation that covers these legs can leave the booking's others alone, since these are to go anyway or have gone.
    pub(super) fn is_giving_up(&self, booking: &Live, legs: u8) -> bool {
        match booking.intent.and_then(|intent| self.book.records.intent(intent)) {
            Some(intent) => legs & intent.intention.kept == 0,
            None => legs == 0 && booking.intents > 0,
        }
    }
}

fn intended(until_ms: u64) -> Verdict {
    Verdict { effect: Some(Effect::Intended), expires_ms: Some(until_ms), ..Verdict::default() }
}
