//! Carries out the sides' [lists](crate::policy::restoring) after a recovery, a step in each block.
//!
//! Each ledger's quorum has signed its own list, which has only its own legs. A booking, a confirmation, an extension or a
//! release of legs comes back only if every ledger lists it. So no bundle comes back in part, and no ledger can put one on another.
//! One ledger's word ends a booking, or its own legs of one, as its revocation could.
//! Where a ledger is overruled, its units stay off sale.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Key, Want};
use chimera_ops::{BookingState, Effect, Held, Keep};
use chimera_types::LedgerId;

use crate::joint::Market;
use crate::joint::options::{Offer, offers};
use crate::policy::expiry::EXPIRY_POOLS_MAX;
use crate::policy::restoring::{
    ATTESTED_OPERATION, End, Fate, Kind, Made, NO_DEADLINE, Story, Title, UNKNOWN_OPERATION,
};
use crate::pools::change::UNKNOWN_POOL;
use crate::records::Found;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Label, Link, Name, Ordinal, Revocation, Role};
use crate::records::live::{Live, legs_of};
use crate::state::events::Event;

/// What a story counts toward a block's step, besides its pools. It makes several records.
const STORY_POOLS: usize = 4;

/// Each side's story of one key, if it has one.
type Versions = [Option<Story>];

/// The legs that a ledger could revoke without ending the booking. `kept` is the booking, unless it was lost.
fn legs_revoked_singly(versions: &Versions, kept: Option<&Live>, ledger: LedgerId, is_confirmed: bool) -> u8 {
    let all = || versions.iter().flatten().filter_map(|story| story.made.as_ref());
    let allows =
        |made: &&Made<String>| made.legs.are_revoked_singly && (made.verdict.expires_ms.is_none() || is_confirmed);
    match kept {
        Some(kept) if kept.answer.trailer.legs.are_revoked_singly && (kept.hold_until.0 == 0 || is_confirmed) => {
            legs_of(kept.holds().iter().filter(|held| held.ledger == ledger))
        }
        None if all().filter(allows).count() == versions.len() => {
            legs_of(all().flat_map(|made| &made.holds).filter(|held| held.ledger == ledger))
        }
        _ => 0,
    }
}

fn agreed_fate(versions: &Versions, kept: Option<&Live>, ledgers: &[LedgerId]) -> Fate {
    let fates = || versions.iter().flatten().map(|story| &story.fate);
    // A ledger that was sure of a kept block lists none of its changes.
    let is_confirmed = fates().filter(|fate| fate.is_confirmed).count() == versions.len()
        || kept.is_some_and(|kept| kept.hold_until.0 == 0);
    let releases = || versions.iter().map(|story| story.as_ref().map_or(0, |story| story.fate.released));
    let mut released = releases().fold(u8::MAX, |all, own| all & own) | kept.map_or(0, |kept| kept.released);
    for (story, &ledger) in versions.iter().zip(ledgers) {
        for (legs, _) in story.iter().flat_map(|story| &story.fate.revoked) {
            released |= legs & legs_revoked_singly(versions, kept, ledger, is_confirmed);
        }
    }
    // A ledger may have sold a released leg again, and may not take a bundle apart or make it last on its own word.
    let is_alone = |Story { fate, .. }: &Story| fate.released & !released != 0 || (fate.is_confirmed && !is_confirmed);
    let disputed =
        versions.iter().position(|story| story.as_ref().is_some_and(is_alone)).map(|slot| End::unseen(ledgers[slot]));
    // Any end says more than that of a ledger which hasn't seen one.
    let end = fates().filter_map(|fate| fate.end.clone()).min_by_key(|end| end.state == BookingState::Revoked);
    Fate {
        is_confirmed,
        extended_to_ms: versions
            .iter()
            .map(|story| story.as_ref().map_or(0, |story| story.fate.extended_to_ms))
            .min()
            .unwrap_or(0),
        released,
        revoked: fates().flat_map(|fate| &fate.revoked).map(|(legs, why)| (legs & released, why.clone())).collect(),
        end: end.or(disputed),
    }
}

/// Whether cancelled legs, amendments and a confirmation can have made the attested booking of this bundle.
fn may_have_become(bundle: &Bundle, numbers: &[u32], attested: &Answer) -> bool {
    let was_asked_for = |held: &Held<Var>| {
        let is_kept = bundle.kept.iter().any(|keep| (keep.leg, keep.ledger) == (held.leg, held.ledger));
        let is_like = |Offer { choice, .. }: Offer| {
            (bundle.leg_number(choice.leg), choice.ledger, choice.want.count())
                == (held.leg, held.ledger, held.units.len())
        };
        is_kept || offers(bundle, numbers).any(is_like)
    };
    attested.holds.iter().all(was_asked_for)
        && (bundle.hold_ms.0 > 0 || attested.verdict.expires_ms.is_none())
        && bundle.terms.as_deref() == attested.trailer.remarks.terms.as_ref()
}

impl Market<'_> {
    #[inline]
    pub fn is_restoring(&self) -> bool {
        self.sides.iter().any(|side| side.state.summary.restoring.is_some())
    }

    /// No hold expires meanwhile. One ledger alone can't delay that.
    pub fn may_restore_confirmations(&self) -> bool {
        self.sides.iter().all(|side| side.state.summary.restoring.is_some())
    }

    /// At the end of a joint block, whose leaves have taken the indexes below `index`.
    pub fn restore(&mut self, mut index: u64) {
        let lists = Vec::from_iter(self.sides.iter().map(|side| side.state.summary.restoring.clone()));
        let (mut places, mut awaits_orders) = (self.book.summary.restored, false);
        for (slot, list) in lists.iter().enumerate() {
            let Some(list) = list else { continue };
            awaits_orders |= self.book.summary.v2.revoking[slot].done < list.older_orders;
            if list.awaited.is_some() || (awaits_orders && !self.book.summary.rules.revokes_after_lost_changes()) {
                return;
            }
            places[slot] = list.place_of(places[slot]);
            let side = &mut self.sides[slot].state;
            if places[slot].finished_at.is_some_and(|height| lists.len() == 1 || height <= side.summary.settled) {
                side.end_restoring(self.height);
            }
        }
        let read = |slot: usize, at| lists[slot].as_ref()?.read(at);
        let (mut next, mut spent) = (Vec::from_iter((0..lists.len()).map(|slot| read(slot, places[slot]))), 0);
        while spent < EXPIRY_POOLS_MAX
            && let Some(title) = next.iter().flatten().map(|(story, _)| &story.title).min().cloned()
            && !(title.is_lost && awaits_orders)
        {
            let mut versions = Vec::new();
            for (slot, next) in next.iter_mut().enumerate() {
                let story = next.take_if(|(story, _)| story.title == title).map(|(story, after)| {
                    (places[slot], *next) = (after, read(slot, after));
                    spent += story.made.as_ref().map_or(0, |made| made.holds.len());
                    spent += story.amended.iter().map(|change| STORY_POOLS + change.holds.len()).sum::<usize>();
                    story
                });
                versions.push(
                    story.filter(|story| story.is_valid(self.ledgers[slot], &self.ledgers, self.book.summary.rules)),
                );
            }
            self.restore_key(&title, &versions, Var(index));
            (spent, index) = (spent + STORY_POOLS, index + 1);
        }
        if next.iter().all(Option::is_none) && !awaits_orders {
            places.iter_mut().for_each(|place| _ = place.finished_at.get_or_insert(self.height));
        }
        self.book.summary.restored = places;
        self.book.records.close_large_chunk(self.book.summary.time_ms);
    }

    fn restore_key(&mut self, title: &Title, versions: &Versions, index: Var) {
        let Some(key) = Key::new(&title.key) else { return };
        let name = |market: &Self| {
            Some(Name { account: Var((*market.book.summary.accounts.get(&title.account)?).into()), key: key.clone() })
        };
        let answer = || self.book.records.answer(self.book.records.find(&name(self)?, Ordinal::MAX).first?.0);
        let is_second = title.kind == Kind::Moved;
        let is_kept = title.is_lost && !is_second && answer().is_some_and(|answer| answer.time_ms.0 == title.time_ms);
        let was_confirmed = versions.iter().flatten().any(|story| story.fate.is_confirmed);
        let may_revive = is_kept && was_confirmed && self.book.summary.rules.restores_expired_holds();
        let expired = name(self).filter(|_| may_revive).and_then(|name| Live::before_expiry(&self.book.records, name));
        if is_kept && expired.is_none() {
            // Every ledger has kept its block after all.
            return;
        }
        let find = |market: &Self| {
            let booking = Live::find(&market.book.records, name(market)?, Ordinal::MAX).ok();
            booking.filter(|booking| match market.book.summary.rules.restores_replacements_exactly() {
                true if title.is_of_open_replacement() => {
                    market.partner(booking).is_some_and(|old| booking.replaces(&old))
                }
                _ => booking.answer.time_ms.0 == title.time_ms,
            })
        };
        let amend = |market: &mut Self| {
            for change in market.amendments_in(versions) {
                find(market).into_iter().for_each(|booking| market.amend_again(booking, change.clone(), !is_second));
            }
        };
        if is_second {
            return amend(self);
        }
        let mut booking = if title.is_lost { None } else { find(self) };
        let fate = agreed_fate(versions, booking.as_ref(), &self.ledgers);
        let restored = match expired {
            Some((hold, _)) => self.revive(hold, versions, &fate),
            None if title.is_lost => self.restore_answer((title, key.clone()), versions, &fate, index),
            None => None,
        };
        if restored.is_some() {
            booking = find(self);
        }
        let unchanged = Fate::default();
        for (side, story) in self.sides.iter_mut().map(|side| &mut side.state).zip(versions) {
            // A ledger that knew of no change is overruled only by a revocation, which may stand for an unseen end.
            let is_revoked = fate.end.as_ref().is_some_and(|end| end.state == BookingState::Revoked);
            let Some(own) = story.as_ref().map(|story| &story.fate).or(is_revoked.then_some(&unchanged)) else {
                continue;
            };
            // The holds of a finish are what it has released.
            let made = story.as_ref().and_then(|story| story.made.as_ref()).filter(|_| title.kind != Kind::Amendment);
            let kept = booking.iter().flat_map(Live::holds).filter(|held| made.is_none() && held.ledger == side.ledger);
            let kept = Vec::from_iter(kept.map(|held| (held.leg, side.lot(held))));
            let lost = made.iter().flat_map(|made| &made.holds).map(|held| (held.leg, &held.pool, &held.units));
            let amended = story.iter().filter(|_| made.is_some() || booking.is_some()).flat_map(|story| &story.amended);
            let first = lost.chain(kept.iter().map(|(leg, lot)| (*leg, &lot.pool, &lot.units)));
            let unmoved = first.filter(|(leg, ..)| amended.clone().all(|change| change.leg != *leg));
            let moved =
                amended.clone().flat_map(|change| &change.holds).map(|held| (held.leg, &held.pool, &held.units));
            for (leg, pool, units) in unmoved.chain(moved) {
                if own.keeps(leg) && (booking.is_none() || !fate.keeps(leg)) {
                    side.keep_off_sale(pool, units);
                }
            }
        }
        if let Some(booking) = booking.filter(|_| !title.is_lost) {
            self.restore_fate(booking, &fate);
            amend(self);
        }
        find(self).into_iter().for_each(|booking| self.end_late_replacement(booking));
    }

    /// If this is a confirmed hold or its open replacement, does what the confirmation did. No certificate shows that.
    fn end_late_replacement(&mut self, booking: Live) {
        let original = self.partner(&booking).filter(|partner| booking.replaces(partner)).unwrap_or(booking);
        let is_confirmed = original.hold_until.0 == 0 && original.answer.verdict.expires_ms.is_some();
        if let Some(open) = self.late_replacement(&original).filter(|_| is_confirmed) {
            self.end(&open, BookingState::Cancelled);
        }
    }

    /// Appends the records of a key that the book lacks, or does nothing to the book.
    fn restore_answer(
        &mut self,
        (title, key): (&Title, Key),
        versions: &Versions,
        fate: &Fate,
        index: Var,
    ) -> Option<()> {
        let stories: Vec<&Story> = versions.iter().map(Option::as_ref).collect::<Option<_>>()?;
        self.sides.iter_mut().all(|side| side.state.remember_account(&title.account)).then_some(())?;
        let name = Name { account: self.book.account_number(&title.account, self.sides.len()), key };
        let (account, found) = (name.account, self.book.records.find(&name, Ordinal::MAX));
        if found.first.is_some() || (found.preempted && title.kind == Kind::Preemption) {
            return None;
        } else if title.kind == Kind::Preemption {
            self.record(&name, Event::Preempted);
            return Some(());
        }
        let all: Vec<&Made<String>> = stories.iter().map(|story| story.made.as_ref()).collect::<Option<_>>()?;
        let mut answer = Answer { index, time_ms: Var(title.time_ms), ..self.join(&all)? };
        let other = all.iter().find_map(|made| Key::new(made.refers_to.as_ref()?)).map(|key| Name { account, key });
        let (mut role, mut original, mut amended) = (Role::Booking, None, Vec::new());
        let mut ended = None;
        if title.kind == Kind::Amendment {
            let found = other.as_ref().map(|other| self.book.records.find(other, Ordinal::MAX));
            let state = found.as_ref().and_then(|found| Some(found.booking(&self.book.records)?.3));
            let confirms = matches!(answer.verdict.effect, Some(Effect::Confirmed | Effect::AlreadyConfirmed));
            if (confirms && state == Some(BookingState::Expired))
                && self.book.summary.rules.restores_no_void_confirmations()
            {
                // The hold has run out since an earlier recovery, so a repeat must be refused.
                return None;
            }
            let booking = found.and_then(|found| found.first).map(|(ordinal, _)| Var(ordinal));
            other.iter().for_each(|booking| self.restore_step_of_change(booking, &name.key, &answer));
            answer.trailer.awaited = other.filter(|_| booking.is_none()).map(|other| other.key.into());
            role = Role::Amendment(booking);
        } else if answer.holds.is_empty() {
            // Lists that agree on a booking without any leg are false.
            answer.verdict.reason?;
            // Nothing says which pools it named, so the key stays for ever.
            answer.others.push((self.ledgers[0], Var(UNKNOWN_POOL.into())));
        } else {
            let is_open = title.kind == Kind::Hold && !fate.is_confirmed && fate.end.is_none() && fate.released == 0;
            original =
                other.filter(|_| is_open).and_then(|name| Live::find(&self.book.records, name, Ordinal::MAX).ok());
            original = original.filter(|original| self.partner(original).is_none());
            amended = self.lasting_amendments(versions, (&answer, title.kind), fate);
            if !self.take_back((account, self.book.records.len(), &answer), (fate, &amended), original.as_ref()) {
                // The ledgers may have guessed differently what a hold replaces.
                let guesser = all.iter().rposition(|made| made.refers_to.is_some());
                let slot = guesser.filter(|_| is_open && self.book.summary.rules.restores_replacements_exactly())?;
                (original, ended) = (None, Some(Fate { end: Some(End::unseen(self.ledgers[slot])), ..fate.clone() }));
            }
        }
        self.sides.iter_mut().for_each(|side| side.state.note_kept(&answer.holds));
        let probe = self.book.records.probe(account, &name.key);
        let size = self.record(&name, Event::Answered(probe, role, &answer));
        self.book.summary.usage_mut(account).add(size, false);
        original.into_iter().for_each(|original| self.link(original, name.clone()));
        self.record_sequel(name, ended.as_ref().unwrap_or(fate), &amended);
        Some(())
    }

    /// Confirms a hold that has expired since an earlier recovery lost that, or does nothing to the book.
    fn revive(&mut self, mut hold: Live, versions: &Versions, fate: &Fate) -> Option<()> {
        let is_replacement = self.book.records.original_of(hold.ordinal).is_some();
        let is_retired = hold.holds().iter().any(|held| self.retired_ms(held).is_some());
        (fate.is_confirmed && !(is_replacement || is_retired || self.has_lapsed(&hold))).then_some(())?;
        let amended = self.lasting_amendments(versions, (&hold.answer, Kind::Hold), fate);
        self.take_back((hold.name.account, hold.ordinal, &hold.answer), (fate, &amended), None).then_some(())?;
        self.sides.iter_mut().for_each(|side| side.state.note_kept(hold.holds()));
        // It is no open hold, so undoing this record must not make it one.
        hold.hold_until = Var(0);
        self.set_state(&hold, BookingState::Booked, None);
        self.record_sequel(hold.name, fate, &amended);
        Some(())
    }

    /// Those of the legs that a restored booking keeps, if it is permanent.
    fn lasting_amendments(
        &mut self,
        versions: &Versions,
        (answer, kind): (&Answer, Kind),
        fate: &Fate,
    ) -> Vec<Amended<Var>> {
        let mut amended = self.amendments_in(versions);
        amended.retain(|change| {
            (fate.keeps(change.leg) && (kind == Kind::Booking || fate.is_confirmed))
                && answer.holds.iter().any(|held| (held.ledger, held.leg) == (change.ledger, change.leg))
        });
        amended
    }

    fn record_sequel(&mut self, name: Name, fate: &Fate, amended: &[Amended<Var>]) {
        let held = (0..self.sides.len()).map(|slot| self.units_held(name.account, slot)).sum();
        self.book.summary.usage_mut(name.account).note_units(held);
        self.record_fate(name.clone(), fate);
        if let Some(Ok(booking)) = amended.first().map(|_| Live::find(&self.book.records, name, Ordinal::MAX)) {
            amended.iter().for_each(|change| self.record_amendment(&booking, change));
        }
    }

    /// The answer of which these are the ledgers' parts, if they fit together.
    fn join(&mut self, all: &[&Made<String>]) -> Option<Answer> {
        let best = all.iter().max_by_key(|made| made.fullness())?;
        let Made { operation, verdict, trailer, .. } = (*best).clone();
        let (mut answer, mut legs) = (Answer { operation, verdict, trailer, ..Answer::default() }, 0u8);
        let is_exact = self.book.summary.rules.restores_replacements_exactly();
        answer.trailer.cancel_until.clear();
        answer.trailer.legs = best.legs;
        // A ledger may know only of its own legs.
        all.iter()
            .filter(|_| is_exact && !best.is_whole)
            .for_each(|made| answer.trailer.legs.spared |= made.legs.spared);
        answer.trailer.legs.are_revoked_singly = all.iter().all(|made| made.legs.are_revoked_singly);
        for (side, made) in self.sides.iter_mut().map(|side| &mut side.state).zip(all) {
            let own = legs_of(&made.holds);
            let fits = (made.verdict == best.verdict && made.trailer.remarks == best.trailer.remarks)
                && made.may_be_of(operation);
            (fits && own & legs == 0).then(|| legs |= own)?;
            let told =
                made.trailer.cancel_until.iter().filter(|(leg, _)| made.holds.iter().any(|held| held.leg == *leg));
            let is_told = |leg| made.is_whole || (is_exact && told.clone().any(|(own, _)| *own == leg));
            answer
                .trailer
                .cancel_until
                .extend(told.clone().filter(|(_, until_ms)| !(is_exact && *until_ms == NO_DEADLINE)));
            for label in made.labels.iter().filter(|label| made.holds.iter().any(|held| held.leg == label.leg)) {
                Label::edit(&mut answer.trailer.labels, (label.ledger, label.leg), |own| *own = label.clone());
            }
            for &Held { leg, ledger, ref pool, ref units } in &made.holds {
                let pool = side.pool_for(pool)?;
                answer.holds.push(Held { leg, ledger, pool: Var(pool.into()), units: units.clone() });
                let offered = made.labels.iter().find(|label| label.leg == leg).and_then(|label| label.offer?.1);
                let rule =
                    offered.or(side.summary.v2.policies.get(pool).and_then(|policy| policy.rules.cancel_until_ms));
                answer.trailer.cancel_until.extend(rule.filter(|_| !is_told(leg)).map(|until_ms| (leg, Var(until_ms))));
            }
        }
        answer.holds.sort_by_key(|held| held.leg);
        answer.trailer.cancel_until.sort_unstable();
        answer.trailer.cancel_until.dedup_by_key(|(leg, _)| *leg);
        Some(answer)
    }

    /// Takes the units that a booking still had after these amendments, unless another has one.
    fn take_back(
        &mut self,
        (account, ordinal, answer): (Var, Ordinal, &Answer),
        (fate, amended): (&Fate, &[Amended<Var>]),
        original: Option<&Live>,
    ) -> bool {
        let mut now = Answer { holds: answer.holds.clone(), ..Answer::default() };
        amended.iter().for_each(|change| change.apply_to(&mut now));
        now.holds.retain(|held| fate.keeps(held.leg));
        self.take_again((account, ordinal), &now.holds, original.map_or(&[], Live::holds))
    }

    /// Appends the changes of a booking that was just restored. It has taken only the units that it keeps.
    fn record_fate(&mut self, name: Name, fate: &Fate) {
        if fate.is_blank() {
            return;
        }
        let Ok(mut booking) = Live::find(&self.book.records, name, Ordinal::MAX) else { return };
        self.prolong(&mut booking, fate.extended_to_ms);
        if fate.is_confirmed && booking.hold_until.0 > 0 {
            self.set_state(&booking, BookingState::Booked, None);
            booking.hold_until = Var(0);
        }
        let last = self.release_in_turn(&mut booking, fate, |market, booking, legs, why| {
            market.record(&booking.name, Event::Released(booking, legs, why));
        });
        if let Some(end) = fate.end.as_ref().or(last.as_ref()) {
            self.set_state(&booking, end.state, end.revocation.as_ref());
            self.name_replacer(&booking, end);
        }
    }

    /// Has the booking `release` its legs, but for the last ones. Returns the end that those mean.
    fn release_in_turn(
        &mut self,
        booking: &mut Live,
        fate: &Fate,
        release: impl Fn(&mut Self, &Live, u8, Option<&Revocation>),
    ) -> Option<End> {
        for (legs, why) in fate.releases() {
            let legs = legs & booking.legs();
            if legs == booking.legs() {
                let state = if why.is_some() { BookingState::Revoked } else { BookingState::Cancelled };
                return Some(End { state, revocation: why.cloned(), replaced_by: None });
            } else if legs != 0 {
                release(self, booking, legs, why);
                booking.released |= legs;
                booking.answer.holds.retain(|held| legs >> held.leg & 1 == 0);
            }
        }
        None
    }

    /// Changes a booking that the kept blocks have.
    fn restore_fate(&mut self, mut booking: Live, fate: &Fate) {
        self.prolong(&mut booking, fate.extended_to_ms);
        if fate.is_confirmed && booking.hold_until.0 > 0 {
            if let Some(original) = self.partner(&booking).filter(|partner| booking.replaces(partner)) {
                self.supersede(&original, &booking);
            }
            self.set_state(&booking, BookingState::Booked, None);
            booking.hold_until = Var(0);
        }
        // A replacement that may have ended the booking frees these legs with the rest.
        let may_be_replaced = fate.end.is_some() && self.partner(&booking).is_some();
        let release = |market: &mut Self, booking: &Live, legs, why: Option<&Revocation>| {
            let may_spare = why.is_none() && market.book.summary.rules.restored_cancels_spare_replacements();
            match market.partner(booking) {
                Some(original) if booking.replaces(&original) => return,
                // It was made since an earlier recovery, or else the lists end it.
                Some(open) if may_spare && booking.legs_shared_with(&open) & legs == 0 => {}
                Some(open) => {
                    market.end_because(&open, why.map_or(BookingState::Expired, |_| BookingState::Revoked), why)
                }
                None => {}
            }
            market.release_legs(booking, legs, why);
        };
        let last = if may_be_replaced { None } else { self.release_in_turn(&mut booking, fate, release) };
        let Some(end) = fate.end.as_ref().or(last.as_ref()) else { return };
        let may_follow = |partner: &Live| {
            (end.state == BookingState::Replaced && partner.replaces(&booking))
                && end.replaced_by.as_ref().is_none_or(|key| *key == partner.name.key.to_string())
        };
        match self.partner(&booking).filter(may_follow) {
            Some(replacement) => self.supersede(&booking, &replacement),
            None => self.end_because(&booking, end.state, end.revocation.as_ref()),
        }
        self.name_replacer(&booking, end);
    }

    /// Feeds take the key of the next record for the replacer's. So a link that joins nothing follows, under that key, or
    /// under the booking's own if that is unknown.
    fn name_replacer(&mut self, booking: &Live, end: &End) {
        if end.state == BookingState::Replaced {
            let key = end.replaced_by.as_deref().and_then(Key::new).unwrap_or_else(|| booking.name.key.clone());
            let link = Link { original: Var(booking.ordinal), replacement: Var(booking.ordinal) };
            self.record(&Name { account: booking.name.account, key }, Event::Linked(link));
        }
    }

    /// The answer of a booking that was restored without its operation's digest, if this could be that
    /// operation. `numbers` are those of its pools.
    pub fn restored_answer(&self, found: &Found, body: &Body, numbers: &[u32]) -> Option<Answer> {
        let answer = self.book.records.answer(found.first.as_ref()?.0)?;
        let bundle = match body {
            Body::Book(bundle) => bundle,
            Body::GiveUp(_) if [UNKNOWN_OPERATION, ATTESTED_OPERATION].contains(&answer.operation) => {
                return Some(*answer);
            }
            _ => return None,
        };
        match answer.operation {
            UNKNOWN_OPERATION => {}
            ATTESTED_OPERATION => return may_have_become(bundle, numbers, &answer).then_some(*answer),
            _ => return None,
        }
        let was_taken = |Offer { choice, numbers }: &Offer| {
            let holds = || answer.holds.iter().filter(|held| held.leg == bundle.leg_number(choice.leg));
            if bundle.adds_to(bundle.leg_number(choice.leg)) {
                return numbers.iter().all(|&pool| holds().any(|held| held.pool.0 == u64::from(pool)));
            }
            let is_wanted = |held: &Held<Var>| match &choice.want {
                Want::Units(units) => *units == held.units,
                want => want.count() == held.units.len(),
            };
            holds().map(|held| (held.ledger, held.pool.0 as u32)).eq(numbers.iter().map(|&pool| (choice.ledger, pool)))
                && holds().all(is_wanted)
        };
        let was_kept = |Keep { leg, ledger, pools, units, .. }: &&Keep| {
            let is_wanted = |held: &Held<Var>| {
                (held.ledger == *ledger && units.iter().all(|units| *units == held.units))
                    && (pools.is_empty() || pools.contains(&self.pools(held.ledger).digest(held.pool.0 as u32)))
            };
            let holds = || answer.holds.iter().filter(|held| held.leg == *leg);
            holds().count() >= pools.len().max(1) && holds().all(is_wanted) && !bundle.adds_to(*leg)
        };
        let taken = offers(bundle, numbers).filter(was_taken).map(|offer| bundle.leg_number(offer.choice.leg));
        let served =
            taken.chain(bundle.kept.iter().filter(was_kept).map(|keep| keep.leg)).fold(0, |bits, leg| bits | 1 << leg);
        let fits = (legs_of(answer.holds.iter()) == served && served.count_ones() as usize == bundle.leg_count())
            && (bundle.hold_ms.0 > 0) == answer.verdict.expires_ms.is_some()
            && bundle.terms.as_deref() == answer.trailer.remarks.terms.as_ref();
        fits.then_some(*answer)
    }
}
