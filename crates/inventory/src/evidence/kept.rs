//! Sets the facts against the kept blocks: drops what those have already, and finds the bookings that lost ones bear on.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::limits::HOLD;
use chimera_ops::wire::{Body, Bundle, Key, PoolDigest};
use chimera_ops::{Author, BookingState, CancelLegsBody, Effect, ExtendBody, FinishBody, Held, Reason, Units, Verdict};
use chimera_types::Height;

use crate::evidence::attested::Moment;
use crate::evidence::examining::Edge;
use crate::evidence::facts::{AtTip, Change, Facts, History, Kept, Move, Named};
use crate::evidence::terms::Terms;
use crate::inventory::Inventory;
use crate::policy::restoring::Kind;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, LegNotes, Name, Ordinal, Role};
use crate::records::live::{Live, legs_of};
use crate::records::receipts::abridged;
use crate::state::book::Book;
use crate::state::side::Side;

/// What the answer to a cancellation, a confirmation, an extension or a finish shows of its booking. It has holds of these `legs`.
fn shown_by(body: &Body, verdict: &Verdict, legs: u8) -> Option<Change> {
    Some(match (verdict.effect, verdict.reason) {
        (Some(Effect::Changed), _) if legs != 0 => Change::Released(legs, None),
        (Some(Effect::Confirmed | Effect::AlreadyConfirmed), _) => Change::Confirmed,
        (Some(Effect::Extended | Effect::Unchanged), _) => Change::Extended(verdict.expires_ms?),
        (Some(Effect::Released), _) if let Body::CancelLegs(cancel) = body => Change::Released(cancel.legs, None),
        (Some(Effect::AlreadyCancelled), _) if let Body::CancelLegs(cancel) = body => {
            Change::FoundCancelled(cancel.legs)
        }
        (Some(Effect::AlreadyRevoked), _) if let Body::CancelLegs(cancel) = body => Change::FoundRevoked(cancel.legs),
        (Some(Effect::Released | Effect::AlreadyCancelled), _) | (_, Some(Reason::Cancelled)) => {
            Change::to(BookingState::Cancelled)
        }
        (Some(Effect::AlreadyExpired), _) | (_, Some(Reason::Expired)) => Change::to(BookingState::Expired),
        (Some(Effect::AlreadyReplaced), _) | (_, Some(Reason::Replaced)) => Change::to(BookingState::Replaced),
        (Some(Effect::AlreadyRevoked), _) | (_, Some(Reason::Revoked)) => Change::to(BookingState::Revoked),
        _ => return None,
    })
}

/// Amendments whose booking isn't known yet, by account and digest. A certificate doesn't name it, but few operations can
/// amend a booking, so trying those of each finds it.
#[derive(Default)]
struct Riddles(BTreeMap<String, BTreeMap<[u8; 16], Vec<String>>>);

/// The deadlines that extensions have given, by account and millisecond of the second. An operation has a hold's whole
/// length, so trying each deadline on each hold would take too long, but that length is nearly always in whole seconds.
type Deadlines = BTreeMap<(String, u64), BTreeSet<u64>>;

impl Riddles {
    fn solve(&mut self, facts: &mut Facts, account: &str, body: &Body, bytes: &mut Vec<u8>) {
        let keys = self.0.get_mut(account).and_then(|own| own.remove(&abridged(&body.digest(bytes))));
        let Some((keys, booking)) = keys.zip(body.booking()) else { return };
        for key in keys {
            let amendment = facts.of((account.into(), key));
            amendment.refers_to = Some(booking.to_string());
            let Some(answered) = &amendment.answered else { continue };
            let (verdict, time_ms) = (&answered.made.verdict, answered.moment.0);
            let preempts = verdict.effect == Some(Effect::Preempted) || verdict.reason == Some(Reason::Preempted);
            let (effect, has_released) = (verdict.effect, answered.legs != 0);
            let change = shown_by(body, verdict, answered.legs).map(|change| (time_ms, change));
            let (is_in_sequel, booking) = (answered.is_in_sequel, facts.of((account.into(), booking.to_string())));
            booking.is_preempted |= preempts;
            booking.is_preempted_in_sequel |= preempts && is_in_sequel;
            booking.changes.extend(change);
            booking.later.is_given_up |= effect == Some(Effect::AlreadyExpired);
            // A finish also follows a booking that has ended meanwhile, but then releases nothing.
            if has_released || matches!(effect, Some(Effect::Confirmed | Effect::Extended)) {
                booking.later.note_use(time_ms);
            }
        }
    }

    /// Tries the extensions that would have given a hold of this time one of the `deadlines`.
    fn guess_extensions(
        &mut self,
        facts: &mut Facts,
        (account, key): (&str, &Key),
        made_ms: u64,
        deadlines: &Deadlines,
    ) {
        let own = deadlines.get(&(account.into(), made_ms % 1_000));
        for until_ms in own.into_iter().flat_map(|own| own.range(made_ms..=made_ms.saturating_add(HOLD.most as u64))) {
            let body = Body::Extend(ExtendBody { booking: key.clone(), hold_ms: Var(until_ms - made_ms) });
            self.solve(facts, account, &body, &mut Vec::new());
        }
    }

    /// Tries the cancellation and the confirmation of a booking, or else the cancellations of these sets of its legs.
    fn guess(&mut self, facts: &mut Facts, (account, key): (&str, &Key), legs: Option<std::ops::RangeInclusive<u8>>) {
        if self.0.get(account).is_none_or(BTreeMap::is_empty) {
            return;
        }
        let bytes = &mut Vec::new();
        let try_out = |body| self.solve(facts, account, &body, bytes);
        match legs {
            Some(sets) => {
                sets.map(|legs| Body::CancelLegs(CancelLegsBody { booking: key.clone(), legs })).for_each(try_out)
            }
            None => {
                let finishes =
                    [true, false].map(|is_booked| Body::Finish(FinishBody { booking: key.clone(), is_booked }));
                [Body::Cancel(key.clone()), Body::Confirm(key.clone())].into_iter().chain(finishes).for_each(try_out)
            }
        }
    }
}

impl Inventory {
    /// Whether the kept chain ends before an earlier recovery had restored all that it proved.
    pub fn is_restoring_at(&self, Edge { ledger, block, .. }: Edge) -> bool {
        self.side(ledger).and_then(|side| side.mark(&block)).is_some_and(|mark| mark.summary.restoring.is_some())
    }

    fn read_kept(&mut self, edge: Edge, read: impl FnOnce(&Side, &Book, Height)) -> Option<()> {
        let (slot, sure_up_to) = (self.slot(edge.ledger)?, self.sure_up_to(edge).unwrap_or(Height::MAX));
        let side = &mut self.sides[slot];
        let is_there = side.seek(edge.block) && self.book.seek(side.state.summary.book);
        is_there.then(|| read(&side.state, &self.book.state, sure_up_to));
        self.end_block(true);
        is_there.then_some(())
    }

    /// Completes the facts with the kept bookings that they are about.
    pub(super) fn search_kept(&mut self, edge: Edge, facts: &mut Facts) -> Option<()> {
        self.read_kept(edge, |side, book, sure_up_to| {
            facts.search(side, book);
            facts.reclaim_expired(side, book, sure_up_to);
        })
    }

    /// `contested` are the units of the lost bookings in all of the ledger's partitions.
    pub fn add_kept(&mut self, edge: Edge, facts: &mut Facts, contested: &BTreeMap<PoolDigest, Units>) -> Option<()> {
        self.read_kept(edge, |side, book, sure_up_to| {
            let touched = facts.find_contested(side, book, contested);
            facts.compare((side, book), touched, contested, (edge.decided, sure_up_to));
            facts.heed_later_blocks(side, book);
            facts.revoked.extend(side.summary.revoked.iter().map(|(pool, own)| (side.pools.digest(pool), own.clone())));
        })
    }
}

impl Facts {
    /// Finds the booking of each amendment and attestation.
    fn search(&mut self, side: &Side, book: &Book) {
        let (mut riddles, mut told, mut lost) = (Riddles::default(), Vec::new(), Vec::new());
        let (mut originals, mut deadlines, mut holds) = (Vec::new(), Deadlines::new(), Vec::new());
        for ((account, key), history) in &mut self.keys {
            let Some(answered) = &mut history.answered else { continue };
            let body = self.operations.get(&answered.made.operation);
            if answered.kind == Kind::Amendment {
                riddles
                    .0
                    .entry(account.clone())
                    .or_default()
                    .entry(answered.made.operation)
                    .or_default()
                    .push(key.clone());
                if let Some(until_ms) = answered.made.verdict.expires_ms.filter(|_| body.is_none()) {
                    deadlines.entry((account.clone(), until_ms % 1_000)).or_default().insert(until_ms);
                }
                told.extend(body.map(|body| (account.clone(), body.clone())));
            } else if answered.is_booking() {
                history.refers_to = body.and_then(Body::booking).map(Key::to_string).or(history.refers_to.take());
                originals.extend(history.refers_to.clone().map(|original| (account.clone(), original)));
                history.is_told_in_full = body.is_some();
                if let Some(Body::Book(bundle)) = body.filter(|_| !answered.made.is_whole) {
                    answered.made.legs = notes_of(bundle);
                    let own = bundle.kept.iter().filter(|keep| keep.ledger == side.ledger);
                    history.keeps = own.map(|keep| (keep.ledger, keep.leg, keep.from)).collect();
                }
                let hold = Key::new(key).filter(|_| answered.kind == Kind::Hold);
                holds.extend(hold.map(|key| (account.clone(), key, answered.moment.0)));
                lost.extend(Key::new(key).map(|key| (account.clone(), key)));
            }
        }
        // Only keys that have a history are looked up in the kept blocks.
        originals.into_iter().for_each(|named| _ = self.of(named));
        told.iter().for_each(|(account, body)| riddles.solve(self, account, body, &mut Vec::new()));
        let asked = self.attestations.0.iter().flat_map(|(digest, all)| all.iter().map(move |own| (digest, own)));
        let asked =
            Vec::from_iter(asked.filter_map(|(digest, own)| match (self.operations.get(digest)?, &own.author) {
                (Body::Attest(body), Author::Account(account)) => Some((account.clone(), body.booking.clone())),
                (Body::Attest(body), _) => Some((body.account.clone()?, body.booking.clone())),
                _ => None,
            }));
        asked.iter().chain(&lost).for_each(|(account, key)| self.assign_attestations(account, key));
        lost.extend(asked);
        lost.iter().for_each(|(account, key)| riddles.guess(self, (account, key), None));

        let (accounts, mut next) = (account_names(book), 0);
        let kept = book.holds.all().filter_map(|ordinal| book.records.head(ordinal).zip(book.records.answer(ordinal)));
        holds.extend(kept.map(|(head, answer)| (accounts[&head.name.account].into(), head.name.key, answer.time_ms.0)));
        for (account, key, made_ms) in holds {
            riddles.guess_extensions(self, (&account, &key), made_ms, &deadlines);
        }
        while next < book.records.len() && !(riddles.0.is_empty() && self.attestations.0.is_empty()) {
            next = book.records.visit_bookings(next..Ordinal::MAX, |_, head, answer| {
                let (booking, legs) = ((accounts[&head.name.account], &head.name.key), legs_of(answer.holds.iter()));
                [None, Some(1..=legs)].into_iter().for_each(|legs| riddles.guess(self, booking, legs));
                self.assign_attestations(booking.0, booking.1);
                true
            });
        }
        // How many legs a lost booking had on other ledgers isn't known, and most have few.
        for sets in [1..=7, 8..=u8::MAX] {
            lost.iter().for_each(|(account, key)| riddles.guess(self, (account, key), Some(sets.clone())));
            // Only a release is worth so many more guesses.
            let has_released = |named: Named| {
                self.keys[&named].answered.as_ref().is_some_and(|own| own.made.verdict.effect == Some(Effect::Released))
            };
            for (account, own) in &mut riddles.0 {
                own.retain(|_, keys| keys.iter().any(|key| has_released((account.clone(), key.clone()))));
            }
        }
    }

    /// The kept bookings that have a contested unit, or are open holds.
    fn find_contested(
        &mut self,
        side: &Side,
        book: &Book,
        contested: &BTreeMap<PoolDigest, Units>,
    ) -> BTreeSet<Ordinal> {
        let numbered = contested.iter().filter_map(|(digest, units)| Some((side.pools.find(digest)?, (digest, units))));
        let contested = BTreeMap::from_iter(numbered);
        for (&pool, &(&digest, _)) in &contested {
            self.bound.insert(digest, side.pools.present(pool).to_units().without(&side.removable(pool)));
            self.closed.insert(digest, side.summary.v2.policies.get_or_default(pool).closed);
        }
        let is_contested = |held: &Held<Var>| {
            let units = contested.get(&(held.pool.0 as u32)).filter(|_| held.ledger == side.ledger);
            units.is_some_and(|(_, units)| !units.intersection(&held.units).is_empty())
        };
        let (mut touched, mut next) = (BTreeSet::from_iter(book.holds.all()), 0);
        while next < book.records.len() && !contested.is_empty() {
            next = book.records.visit_bookings(next..Ordinal::MAX, |ordinal, _, answer| {
                touched.extend(answer.holds.iter().any(is_contested).then_some(ordinal));
                true
            });
        }
        touched
    }

    /// One of the side's own holds, with its pool's digest.
    pub(super) fn name_pool(
        &mut self,
        side: &Side,
        &Held { leg, ledger, pool, ref units }: &Held<Var>,
    ) -> Held<PoolDigest> {
        let digest = side.pools.digest(pool.0 as u32);
        self.pools.entry(digest).or_insert_with(|| side.pools.name_text(pool.0 as u32));
        Held { leg, ledger, pool: digest, units: units.clone() }
    }

    /// Notes an amendment of the kept blocks, which counts as lost if a merge may void it.
    fn add_move(&mut self, named: Named, side: &Side, change: &Amended<Var>, is_lost: bool) {
        let digest = |pool: &Var| {
            let digest = side.pools.digest(pool.0 as u32);
            self.pools.entry(digest).or_insert_with(|| side.pools.name_text(pool.0 as u32));
            Some(digest)
        };
        let is_own = change.ledger == side.ledger && !change.holds.is_empty();
        let change = is_own.then(|| change.with_pools(digest)).flatten();
        self.of(named).moves.extend(change.map(|change| Move { change, is_lost }));
    }

    /// Adds the amendments from the record `sure` on, of the bookings that lost blocks bear on.
    fn add_unsure_moves(
        &mut self,
        (side, book): (&Side, &Book),
        sure: Ordinal,
        contested: &BTreeMap<PoolDigest, Units>,
    ) {
        let (records, accounts) = (&book.records, account_names(book));
        let is_contested = |held: &Held<Var>| {
            let units = (held.ledger == side.ledger).then(|| contested.get(&side.pools.digest(held.pool.0 as u32)));
            units.flatten().is_some_and(|units| !units.intersection(&held.units).is_empty())
        };
        for ordinal in sure..records.len() {
            let Some(Head { name, role: Role::Amended(booking), .. }) = records.head(ordinal) else { continue };
            let (named, before) =
                ((accounts[&name.account].into(), name.key.to_string()), Live::at(records, booking.0, ordinal));
            if let Some(change) = records.amended(ordinal)
                && (self.keys.contains_key(&named)
                    || before.iter().flat_map(Live::holds).chain(&change.holds).any(is_contested))
            {
                self.add_move(named, side, &change, true);
            }
        }
    }

    fn compare(
        &mut self,
        (side, book): (&Side, &Book),
        mut touched: BTreeSet<Ordinal>,
        contested: &BTreeMap<PoolDigest, Units>,
        (decided, sure_up_to): (Height, Height),
    ) {
        let records = &book.records;
        let is_sure = |&ordinal: &Ordinal| records.head(ordinal).is_some_and(|head| head.height.0 <= sure_up_to);
        let sure = (0..records.len()).rfind(is_sure).map_or(0, |last| last + 1);
        self.add_unsure_moves((side, book), sure, contested);
        let at_tip = |ordinal| match Live::at(records, ordinal, Ordinal::MAX) {
            Some(last) => AtTip { has_ended: false, is_confirmed: last.hold_until.0 == 0, released: last.released },
            None => AtTip { has_ended: true, ..AtTip::default() },
        };
        let mut replaced = BTreeSet::new();
        for (named, history) in self.keys.iter_mut().filter(|(_, history)| !history.has_expired) {
            let account = book.summary.accounts.get(&named.0).map(|&number| Var(number.into()));
            let Some((account, key)) = account.zip(Key::new(&named.1)) else {
                history.answer_by_attestation(self.partners.remove(named));
                continue;
            };
            let name = Name { account, key };
            let mut found = records.find(&name, Ordinal::MAX);
            // A key has one answer, so a kept block that gives it another was never decided, or else has been voided.
            let is_refuted = |(ordinal, head): &mut (Ordinal, Head)| {
                let is_unsure = *ordinal >= sure || head.height.0 > decided;
                is_unsure && records.answer(*ordinal).is_some_and(|kept| history.contradicts(head.height.0, &kept))
            };
            if let Some((ordinal, head)) = found.first.take_if(is_refuted) {
                replaced.insert(ordinal);
                (head.height.0 > decided).then(|| self.refutation.note_replaced(head.height.0));
            }
            if found.first.is_none() {
                history.answer_by_attestation(self.partners.remove(named));
            }
            let is_proven = |ordinal| {
                let both = history.answered.as_ref().zip(records.answer(ordinal));
                both.is_some_and(|(proven, kept)| proven.moment.0 == kept.time_ms.0)
            };
            history.may_be_kept =
                found.first.as_ref().is_some_and(|&(ordinal, _)| ordinal >= sure && is_proven(ordinal));
            if let Some(&(ordinal, _)) = found.first.as_ref().filter(|_| history.may_be_kept) {
                history.at_tip = at_tip(ordinal);
            }
            let first = found.first.filter(|_| !history.may_be_kept);
            // The account cancelled it while an earlier recovery had lost it.
            if first.is_none() && (found.preempted || history.is_preempted) {
                history.changes.push((u64::MAX, Change::to(BookingState::Cancelled)));
            }
            history.is_preempted &= first.is_none() && !(found.preempted && records.find(&name, sure).preempted);
            let Some((ordinal, _)) = first else { continue };
            touched.insert(ordinal);
            let lost = history.answered.take().filter(|lost| !lost.made.holds.is_empty());
            if let Some((lost, kept)) = lost.zip(records.answer(ordinal))
                && (kept.time_ms.0 != lost.moment.0
                    && history
                        .fate(lost.moment.0, lost.made.legs.are_revoked_singly.then_some(&lost.made.holds))
                        .0
                        .end
                        .is_none())
                && (kept.holds.is_empty() || !lost.made.may_be_of(kept.operation))
            {
                self.displaced.push((named.clone(), lost.made.holds));
            }
        }
        let accounts = account_names(book);
        // A merge may undo the later changes of a sure booking.
        let at = |ordinal| {
            let end = if ordinal < sure { sure } else { Ordinal::MAX };
            Live::at(records, ordinal, end).filter(|_| !replaced.contains(&ordinal))
        };
        let partner = |booking: &Live| at(booking.link?.other(booking.ordinal)?);
        for booking in
            touched.into_iter().filter_map(at).flat_map(|booking| [partner(&booking), Some(booking)]).flatten()
        {
            let name = |held| self.name_pool(side, held);
            let holds = booking.holds().iter().filter(|held| held.ledger == side.ledger).map(name).collect();
            let height = records.head(booking.ordinal).map_or(0, |head| head.height.0);
            let moment = (booking.answer.time_ms.0, height, booking.answer.index.0);
            let original = partner(&booking).filter(|partner| booking.replaces(partner));
            let named: Named = (accounts[&booking.name.account].into(), booking.name.key.to_string());
            booking
                .amendments(records, sure)
                .iter()
                .for_each(|change| self.add_move(named.clone(), side, change, false));
            let history = self.of(named);
            history.at_tip = at_tip(booking.ordinal);
            history.note_legs(booking.holds());
            if history.may_be_kept {
                history.refers_to = history.refers_to.take().or(original.map(|original| original.name.key.to_string()));
                continue;
            }
            let (is_revoked_by_leg, released) = (booking.answer.trailer.legs.are_revoked_singly, booking.released);
            let (hold_until, legs) = (booking.hold_until.0, booking.legs() | released);
            let terms = Terms::of_kept(&booking.answer.trailer);
            history.kept = Some(Kept { moment, hold_until, is_revoked_by_leg, holds, legs, released, terms });
            history.refers_to = original.map(|original| original.name.key.to_string());
        }
    }
}

impl History {
    /// Whether the lost blocks have answered the key otherwise than the kept block at this height.
    fn contradicts(&self, height: Height, kept: &Answer) -> bool {
        // 0.1.0 recorded no time.
        let differs = |(time_ms, own, _): Moment| own != height || ![0, time_ms].contains(&kept.time_ms.0);
        self.answered.as_ref().is_some_and(|proven| proven.is_in_sequel && differs(proven.moment))
            || (self.is_preempted_in_sequel && !kept.holds.is_empty())
    }
}

fn account_names(book: &Book) -> BTreeMap<Var, &str> {
    book.summary.accounts.iter().map(|(name, &number)| (Var(number.into()), name.as_str())).collect()
}

/// As far as the operation tells, which doesn't show whether a leg that lists pools or units gave any up.
fn notes_of(bundle: &Bundle) -> LegNotes {
    let mut notes = LegNotes { are_revoked_singly: bundle.revokes_by_leg, ..LegNotes::default() };
    for keep in bundle.kept.iter().filter(|_| bundle.hold_ms.0 > 0) {
        notes.kept |= 1 << keep.leg;
        notes.spared |= u8::from(keep.pools.is_empty() && keep.units.is_none()) << keep.from;
    }
    notes
}
