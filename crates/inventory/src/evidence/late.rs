//! The one rule for evidence that comes late: a plan restores only what no later block has built upon, and names the rest.
//!
//! After a recovery, marketplaces and operators act on what the chain shows. So where a lost change contradicts what was done
//! since, the later block wins. The change and its key are left out, so that it can be repeated, and a lost booking comes
//! back revoked. The later block may be a kept one, or lost in turn, since a further recovery must not undo a late one.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{BookingState, Effect, Held};

use crate::evidence::facts::{Answered, Change, Facts, History, Move, Named};
use crate::evidence::moves::Moves;
use crate::policy::restoring::Kind;
use crate::records::Records;
use crate::records::format::{Name, Ordinal, Revocation, Role, head_of};
use crate::records::live::Live;
use crate::state::book::Book;
use crate::state::side::Side;

/// Something that the kept blocks have done with a standing booking.
struct Use {
    /// When the chain went on after the last recovery before that.
    since_ms: u64,
    /// The legs that it relies on, as bits.
    legs: u8,
    /// Any amendment or revocation would end such a one.
    is_open_replacement: bool,
}

pub(super) fn name_in(book: &Book, (account, key): &Named) -> Option<Name> {
    book.summary.number_of(account).zip(Key::new(key)).map(|(account, key)| Name { account, key })
}

/// Shows `visit` the booking, the effect and the time of each of an account's operations on one, from `first` on.
pub(super) fn visit_answers(records: &Records, first: Ordinal, mut visit: impl FnMut(Ordinal, Effect, u64)) {
    records.for_each_raw(first.min(records.len())..records.len(), |at, record| {
        if let Some(Role::Amendment(Some(booking))) = head_of(record).map(|head| head.role)
            && let Some(answer) = records.answer(at)
            && let Some(effect) = answer.verdict.effect
        {
            visit(booking.0, effect, answer.time_ms.0)
        }
    })
}

impl Change {
    fn released_legs(&self) -> u8 {
        match *self {
            Change::Released(legs, _) | Change::FoundCancelled(legs) | Change::FoundRevoked(legs) => legs,
            _ => 0,
        }
    }

    fn replacer(&self) -> Option<&String> {
        if let Change::Ended(end) = self { end.replaced_by.as_ref() } else { None }
    }

    /// Whether it is an end that only a hold can have: its expiry, or the amendment of the booking that it would replace.
    fn ends_hold(&self) -> bool {
        let is_for_amendment = |why: &Revocation| why.reason == Revocation::for_amendment(why.ledger).reason;
        matches!(self, Change::Ended(end)
            if end.state == BookingState::Expired || end.revocation.as_ref().is_some_and(is_for_amendment))
    }

    /// Whether a booking that stands so has yet to undergo it.
    fn is_news_to(&self, booking: &Live) -> bool {
        match self {
            Change::Confirmed | Change::Amended(_) => booking.hold_until.0 > 0,
            Change::Extended(until_ms) => (1..*until_ms).contains(&booking.hold_until.0),
            Change::Ordered(why) if booking.answer.trailer.legs.are_revoked_singly && booking.hold_until.0 == 0 => {
                booking.holds().iter().any(|held| held.ledger == why.ledger)
            }
            Change::Ordered(_) | Change::Ended(_) => true,
            release => release.released_legs() & booking.legs() != 0,
        }
    }
}

impl History {
    /// Takes out the changes that `is_passed_over`, and returns their times.
    fn pass_over(&mut self, is_passed_over: impl Fn(u64, &Change) -> bool) -> Vec<u64> {
        self.changes.extract_if(.., |(time_ms, change)| is_passed_over(*time_ms, change)).map(|own| own.0).collect()
    }

    fn made_ms(&self) -> Option<u64> {
        let lost = self.answered.as_ref().filter(|answered| answered.is_booking());
        self.kept.as_ref().map(|kept| kept.moment.0).or(lost.map(|lost| lost.moment.0))
    }

    /// For a replacement: a time by which it had ended its original, if one is shown.
    fn replaced_ms(&self) -> Option<u64> {
        let made_ms = self.made_ms()?;
        match &self.answered {
            Some(answered) if answered.kind == Kind::Booking => Some(made_ms),
            _ => Some(self.confirmed_ms()).filter(|&time_ms| time_ms > made_ms),
        }
    }
}

impl Facts {
    /// Notes that a booking's changes of these times are not restored, and keeps the units of `holds` off sale.
    fn name(&mut self, named: &Named, times: Vec<u64>, holds: Vec<Held<PoolDigest>>) {
        if !(times.is_empty() && holds.is_empty()) {
            self.passed_over.extend(times.into_iter().map(|time_ms| (named.clone(), time_ms)));
            self.displaced.push((named.clone(), holds));
        }
    }

    /// Leaves out whatever would have kept a hold from expiring at this time. Its `original` still stood then.
    pub(super) fn leave_expired(
        &mut self,
        named: Named,
        (original, holds): (Option<String>, Vec<Held<PoolDigest>>),
        expired_ms: u64,
    ) {
        let history = self.of(named.clone());
        let times = history.pass_over(|_, change| !change.ends_hold());
        (history.moves, history.attested) = Default::default();
        original.into_iter().for_each(|key| self.of((named.0.clone(), key)).later.note_use(expired_ms));
        self.name(&named, times, holds);
    }

    /// Applies the rule, once the facts have their kept bookings.
    pub(super) fn heed_later_blocks(&mut self, side: &Side, book: &Book) {
        let originals = self.originals();
        self.heed_kept_blocks(side, book);
        self.heed_lost_blocks(originals);
        let passed_over = std::mem::take(&mut self.passed_over);
        for ((account, _), History { answered, refers_to, .. }) in &mut self.keys {
            let booking = || Some((account.clone(), refers_to.clone()?));
            answered.take_if(|own| {
                own.kind == Kind::Amendment && booking().is_some_and(|of| passed_over.contains(&(of, own.moment.0)))
            });
        }
    }

    /// By replacement. A gateway's disk shows that of an outright one only in the end of its original.
    fn originals(&self) -> BTreeMap<Named, Named> {
        let mut all = BTreeMap::new();
        for (named @ (account, _), history) in &self.keys {
            let of = |key: &String| (account.clone(), key.clone());
            all.extend(history.changes.iter().filter_map(|(_, change)| Some((of(change.replacer()?), named.clone()))));
            all.extend(
                history.refers_to.iter().filter(|_| history.made_ms().is_some()).map(|key| (named.clone(), of(key))),
            );
        }
        all
    }

    fn heed_kept_blocks(&mut self, side: &Side, book: &Book) {
        let (records, pauses) = (&book.records, &side.summary.pauses);
        let resumed = || pauses.iter().map(|pause| pause.resumed_ms);
        let since = |time_ms| resumed().filter(|&resumed_ms| resumed_ms <= time_ms).max().unwrap_or(0);
        self.resumed_ms = resumed().max().unwrap_or(0);
        let first = side.summary.rewinds.iter().map(|cut| cut.end).min();
        let Some(first) = first.filter(|_| !self.keys.is_empty()) else { return };
        let mut answered_ms = BTreeMap::new();
        visit_answers(records, first, |booking, effect, time_ms| {
            use Effect::{Abandoned, Changed, Confirmed, Extended, Intended};
            if matches!(effect, Confirmed | Extended | Intended | Changed | Abandoned) {
                answered_ms.insert(booking, time_ms);
            }
        });
        for named in Vec::from_iter(self.keys.keys().cloned()) {
            let Some(name) = name_in(book, &named) else { continue };
            let Some(newest) = records.find(&name, Ordinal::MAX).newest else { continue };
            let changed_ms = match records.head(newest).map(|head| head.role) {
                Some(Role::Amended(_)) => records.amended(newest).map_or(0, |change| change.moment.0.0),
                Some(role) if !role.has_answer() => records.note(newest).0,
                _ => 0,
            };
            let later = &mut self.of(named.clone()).later;
            match Live::find(records, name, Ordinal::MAX) {
                Ok(booking) => {
                    let uses = uses_of(records, &booking, answered_ms.get(&booking.ordinal).copied(), since);
                    later.changed_ms = since(changed_ms);
                    later.kept_ms = uses.iter().map(|own| own.since_ms).max().unwrap_or(0);
                    later.note_use(later.kept_ms);
                    self.weigh_changes(&named, (records, &booking), &uses);
                }
                // A list has ended it, and the lost replacement may be the very one.
                Err((BookingState::Replaced, _)) if is_unjoined_link(records, newest, newest + 1) => {}
                Err((state, _)) => {
                    later.changed_ms = since(changed_ms);
                    later.note_use(if state == BookingState::Replaced { later.changed_ms } else { 0 });
                }
            }
        }
    }

    /// Leaves out those changes of a standing booking that would undo one of its `uses`, and notes whether any others are late.
    fn weigh_changes(&mut self, named: &Named, (records, booking): (&Records, &Live), uses: &[Use]) {
        let (resumed_ms, history) = (self.resumed_ms, self.of(named.clone()));
        let Some((made_ms, legs, holds)) =
            history.kept.as_ref().map(|kept| (kept.moment.0, kept.legs & !kept.released, kept.holds.clone()))
        else {
            return;
        };
        history.release_unattested(legs);
        let is_late =
            |time_ms: u64, change: &Change| (made_ms..resumed_ms).contains(&time_ms) && change.is_news_to(booking);
        let late = history.changes.iter().filter(|(time_ms, change)| is_late(*time_ms, change));
        let ends = booking.legs() & !late.fold(0, |all, (_, change)| all | change.released_legs()) == 0;
        let undoes = |change: &Change, own: &Use| match change {
            Change::Confirmed | Change::Amended(_) | Change::Extended(_) => false,
            Change::Ended(_) | Change::Ordered(_) => true,
            Change::Released(_, Some(_)) | Change::FoundRevoked(_) if own.is_open_replacement => true,
            release => ends || release.released_legs() & own.legs != 0,
        };
        let mut times = history.pass_over(|time_ms, change| {
            is_late(time_ms, change) && uses.iter().any(|own| time_ms < own.since_ms && undoes(change, own))
        });

        let kept = booking.amendments(records, Ordinal::MAX);
        let is_late_move = |Move { change, .. }: &Move| {
            (change.moment.0.0 < resumed_ms && booking.legs() >> change.leg & 1 == 1)
                && kept.iter().all(|own| own.leg != change.leg || own.moment < change.moment)
        };
        let open_ms = uses.iter().filter(|own| own.is_open_replacement).map(|own| own.since_ms).max().unwrap_or(0);
        let mut moves = Moves::of(history.moves.clone(), history.attested.clone(), made_ms, &holds).into_all();
        let passed = Vec::from_iter(moves.extract_if(.., |own| is_late_move(own) && own.moment().0 < open_ms));
        times.extend(passed.iter().map(|own| own.moment().0));
        let has_late_change =
            moves.iter().any(is_late_move) || history.changes.iter().any(|(time_ms, change)| is_late(*time_ms, change));
        if !times.is_empty() {
            // What is left of those is among the changes and the moves by now.
            (history.moves, history.attested) = (moves, Vec::new());
        }
        self.has_late_change |= has_late_change;
        self.name(named, times, passed.into_iter().flat_map(|own| own.change.holds).collect());
    }

    /// No one chain can have used a booking after its end, or have let it expire after its confirmation.
    fn heed_lost_blocks(&mut self, mut originals: BTreeMap<Named, Named>) {
        let (mut expired, mut replacements) = (Vec::new(), Vec::new());
        for (named, history) in &mut self.keys {
            let Some(made_ms) = history.made_ms() else { continue };
            let own = || history.changes.iter().filter(|(time_ms, _)| *time_ms >= made_ms);
            let amended = own().filter(|(_, change)| matches!(change, Change::Amended(_))).map(|own| own.0).max();
            let expired_ms = own().filter(|(_, change)| change.ends_hold()).map(|own| own.0).min();
            let was_confirmed = own().any(|(_, change)| matches!(change, Change::Confirmed));
            history.later.note_use(amended.unwrap_or(0));
            if let Some(expired_ms) = expired_ms.filter(|_| was_confirmed) {
                match history.later.is_given_up || history.refers_to.is_some() {
                    true => expired.push((named.clone(), expired_ms)),
                    false => _ = history.pass_over(|_, change| change.ends_hold()),
                }
            }
            if let Some(original) = originals.remove(named).filter(|_| history.holds_shown_at.is_none()) {
                replacements.push((named.clone(), original, made_ms));
            }
        }
        for (named, expired_ms) in expired {
            let History { kept, answered, refers_to, .. } = &self.keys[&named];
            let holds = kept.as_ref().map(|kept| &kept.holds).or(answered.as_ref().map(|lost| &lost.made.holds));
            self.leave_expired(named, (refers_to.clone(), holds.cloned().unwrap_or_default()), expired_ms);
        }
        for (named, original, made_ms) in &replacements {
            self.of(original.clone()).later.note_use(*made_ms);
            self.heed_kept_legs(named, original, *made_ms);
        }
        for (named, original, made_ms) in replacements {
            let History { later: old, ref changes, .. } = self.keys[&original];
            // A late plan has weighed it already, and its original needs no sparing.
            let was_weighed = self.keys[&named].later.recorded_ms > old.used_ms;
            let mut ends = changes
                .iter()
                .filter(|(time_ms, change)| *time_ms >= old.used_ms && matches!(change, Change::Ended(_)));
            let was_restored = ends.any(|(_, end)| was_weighed || end.replacer() == Some(&named.1));
            let new = self.of(named);
            new.later.gives_way = (new.answered.is_some() && !new.may_be_kept && !was_restored)
                && match new.replaced_ms() {
                    Some(time_ms) => time_ms < old.used_ms,
                    None => new.confirmed_ms() == 0 && made_ms < old.changed_ms,
                };
        }
        let mut ended = Vec::new();
        for (named, history) in &mut self.keys {
            let Some(in_use) = history.made_ms().map(|made_ms| made_ms..history.later.used_ms) else { continue };
            let times =
                history.pass_over(|time_ms, change| in_use.contains(&time_ms) && matches!(change, Change::Ended(_)));
            ended.extend((!times.is_empty()).then(|| (named.clone(), times)));
        }
        ended.into_iter().for_each(|(named, times)| self.name(&named, times, Vec::new()));
    }

    /// A held replacement shows what the legs that it keeps had. If that is what one had before its last lost amendments,
    /// those were made on another chain.
    fn heed_kept_legs(&mut self, replacement: &Named, original: &Named, made_ms: u64) {
        let Some(Answered { made, .. }) = &self.keys[replacement].answered else { return };
        let kept = Vec::from_iter(made.holds.iter().filter(|held| made.legs.kept >> held.leg & 1 == 1).cloned());
        let history = self.of(original.clone());
        let first =
            history.kept.as_ref().map(|own| &own.holds).or(history.answered.as_ref().map(|own| &own.made.holds));
        let (first, mut passed) = (first.cloned().unwrap_or_default(), Vec::new());
        for shown in kept.chunk_by(|one, other| one.leg == other.leg) {
            let has = |own: &Held<PoolDigest>, held: &Held<PoolDigest>| {
                own.pool == held.pool && held.units.without(&own.units).is_empty()
            };
            let has_all = |holds: &[Held<PoolDigest>]| shown.iter().all(|held| holds.iter().any(|own| has(own, held)));
            let moved = history.moves.iter().filter(|own| own.moment().0 < made_ms);
            let versions = (first.chunk_by(|one, other| one.leg == other.leg).map(|leg| (None, leg)))
                .chain(moved.map(|own| (Some(own.moment()), &own.change.holds[..])));
            let last = versions.filter(|(_, holds)| has_all(holds)).map(|(since, holds)| (since, holds[0].leg)).max();
            let Some((since, leg)) = last else { continue };
            passed.extend(history.moves.extract_if(.., |own| {
                (own.is_lost && own.change.leg == leg) && (since < Some(own.moment()) && own.moment().0 < made_ms)
            }));
        }
        let times = passed.iter().map(|own| own.moment().0).collect();
        self.name(original, times, passed.into_iter().flat_map(|own| own.change.holds).collect());
    }

    /// The bookings and changes that the evidence proves, and that no plan can restore.
    pub fn displaced(&self) -> BTreeSet<&Named> {
        self.displaced.iter().map(|(named, _)| named).collect()
    }
}

/// Whether one of these records is a link that joins nothing, as follows a replacement that a list has restored.
fn is_unjoined_link(records: &Records, first: Ordinal, last: Ordinal) -> bool {
    let mut heads = (first..records.len().min(last + 1)).filter_map(|at| records.head(at));
    heads.any(|head| matches!(head.role, Role::Link(link) if link.original == link.replacement))
}

/// `answered_ms` is the time of its last confirmation, extension or step of a change of suppliers.
fn uses_of(records: &Records, booking: &Live, answered_ms: Option<u64>, since: impl Fn(u64) -> u64) -> Vec<Use> {
    let of = |time_ms, legs, is_open_replacement| Use { since_ms: since(time_ms), legs, is_open_replacement };
    let open = booking.partner(records, Ordinal::MAX).filter(|open| open.replaces(booking));
    let amended = booking.amendments(records, Ordinal::MAX).into_iter();
    (open.map(|open| of(open.answer.time_ms.0, booking.legs_shared_with(&open), true)).into_iter())
        .chain(answered_ms.map(|time_ms| of(time_ms, u8::MAX, false)))
        .chain(amended.map(|change| of(change.moment.0.0, 1 << change.leg, false)))
        .collect()
}
