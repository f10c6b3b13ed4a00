//! Running an account's batch, and making its bookings.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Command};
use chimera_ops::{Author, BookingState, Held, Reason, Verdict};
use chimera_types::{Height, LEDGERS_PER_PARTITION_MAX, LedgerId};

use crate::book::Book;
use crate::lifecycle::why_not_live;
use crate::live::{Live, only_in};
use crate::pools::{Change, Pools};
use crate::prepare::Scratch;
use crate::receipts::{Leaves, Subject, abridged, repeated};
use crate::records::{Answer, Head, Name, Ordinal, Role};
use crate::side::Side;
use crate::storage::Probe;
use crate::taking::{named, offers};
use crate::track::Track;
use crate::usage::Room;

/// Each leaves a record under the old booking's key, and looking a key up reads all of its records.
const HELD_REPLACEMENTS_MAX: usize = 32;

/// Why a booking is refused, and the leg at fault.
pub type Refusal = (Reason, Option<u8>);

/// The state that a joint block gives its accounts' operations.
pub struct Market<'a> {
    pub book: &'a mut Book,
    pub sides: &'a mut [Track<Side>],
    pub ledgers: &'a [LedgerId],
    pub height: Height,
}

/// What the partition's ledgers allow one account.
pub struct Standing<'a> {
    pub author: &'a Author,
    pub account: Var,
    /// Why it can't book.
    pub barred: Option<Reason>,
    pub max_units: [Option<u32>; LEDGERS_PER_PARTITION_MAX],
    /// See [`crate::usage::Usage::room`].
    pub basic_room: u64,
}

/// Whether a command that can't be carried out for this reason is to be sent again, in place of being refused.
fn is_put_off(body: &Body, reason: Reason) -> bool {
    let may_pull = matches!(body, Body::Book(Bundle { advice: Some(advice), .. }) if advice.may_pull);
    reason == Reason::Busy || (may_pull && reason.can_be_pulled_for())
}

impl Market<'_> {
    #[inline]
    pub fn slot(&self, ledger: LedgerId) -> usize {
        // The usual case has no branch to mispredict.
        if let [first, _] = *self.ledgers {
            return usize::from(first < ledger);
        }
        self.ledgers.iter().take_while(|&&other| other < ledger).count()
    }

    #[inline]
    pub fn pools(&self, ledger: LedgerId) -> &Pools {
        &self.sides[self.slot(ledger)].state.pools
    }

    #[inline]
    pub fn pools_mut(&mut self, ledger: LedgerId) -> &mut Pools {
        &mut self.sides[self.slot(ledger)].state.pools
    }

    /// Executes a batch whose pool numbers exist.
    pub fn run(&mut self, standing: &Standing, commands: &mut [Command], scratch: &mut Scratch, leaves: &mut Leaves) {
        self.prepare(standing.account, commands, scratch);
        let Scratch { numbers, probes, operations, meter, .. } = scratch;
        let (mut numbers, mut answer, rules) = (&numbers[..], Answer::default(), self.book.summary.rules);
        let mut work = self.work();
        for ((command, &probe), &operation) in commands.iter().zip(&*probes).zip(&*operations) {
            let Command { key, body } = command;
            let pools = if let Body::Book(bundle) = body { bundle.pools.len() } else { 0 };
            let own = numbers.split_off(..pools).unwrap_or_default();
            let subject = Subject { author: standing.author, key, operation, kind: body.kind() };
            let answered = match rules.meters_work() && meter.is_spent() {
                true => Err(Reason::Busy),
                false => self.answer(standing, (&subject, body, own, probe), leaves.next_index(), &mut answer),
            };
            match answered {
                Ok(height) => leaves.push(&subject, height, &answer, |ledger, pool| self.pools(ledger).digest(pool)),
                Err(reason) => leaves.put_off(&subject, self.height, reason),
            }
            let before = std::mem::replace(&mut work, self.work());
            meter.count(work - before);
        }
        if rules.meters_work() {
            let Book { summary, records, .. } = &mut *self.book;
            let held = summary.units_held.chunks(self.ledgers.len()).nth(standing.account.0 as usize);
            let held = held.into_iter().flatten().sum();
            summary.usage_mut(standing.account).note_units(held);
            records.close_large_chunk(summary.time_ms);
        }
    }

    /// See [`crate::work`].
    #[inline]
    fn work(&self) -> u64 {
        self.book.records.work() + self.sides.iter().map(|side| side.state.pools.work).sum::<u64>()
    }

    /// Fills `answer`, and returns the height at which the key was first ordered, or why the command is put off.
    #[inline]
    fn answer(
        &mut self,
        standing: &Standing,
        (subject, body, numbers, probe): (&Subject, &Body, &[u32], Probe),
        index: Var,
        answer: &mut Answer,
    ) -> Result<Var, Reason> {
        let name = Name { account: standing.account, key: subject.key.clone() };
        let mut preempted = false;
        if !self.book.records.is_surely_new(probe) {
            let found = self.book.records.find_at(probe, &name, Ordinal::MAX);
            if let Some((height, first)) = repeated(&self.book.records, &found, &subject.operation) {
                *answer = first;
                return Ok(height);
            }
            preempted = found.preempted;
        }
        let (rules, suspended) = (self.book.summary.rules, standing.barred == Some(Reason::AccountSuspended));
        if rules.meters_work() && !self.has_room(standing, suspended, body) {
            return Err(Reason::AccountFull);
        }
        (answer.operation, answer.index) = (abridged(&subject.operation), index);
        (answer.verdict, answer.time_ms, answer.trailer) = Default::default();
        answer.holds.clear();
        answer.others.clear();
        let (role, original) = match body {
            Body::Book(bundle) => (Role::Booking, self.book(standing, bundle, numbers, preempted, answer)),
            other => (self.amend(standing, other, &mut answer.verdict), None),
        };
        if let Some(reason) = answer.verdict.reason.filter(|&reason| is_put_off(body, reason)) {
            return Err(reason);
        }
        if rules.dates_outcomes() {
            answer.date(self.book.summary.time_ms, self.book.summary.v2.pruned);
            if let Body::Book(Bundle { terms: Some(terms), .. }) = body {
                answer.trailer.remarks.terms = Some(**terms);
            }
            answer.trailer.awaited = body.booking().filter(|_| role == Role::Amendment(None)).cloned().map(Box::new);
        }
        let head =
            Head { name, height: Var(self.height), hold_until: Var(answer.verdict.expires_ms.unwrap_or(0)), role };
        let size = self.book.append(probe, &head, Some(answer));
        if rules.meters_work() {
            self.book.summary.usage_mut(standing.account).add(size, suspended);
        }
        if let Some(original) = original {
            self.link(*original, head.name);
        }
        Ok(head.height)
    }

    #[inline]
    fn has_room(&mut self, standing: &Standing, suspended: bool, body: &Body) -> bool {
        match (self.book.summary.usage_mut(standing.account).room(standing.basic_room, suspended), body) {
            (Room::Anything, _) | (Room::Amendments, Body::Cancel(_) | Body::CancelLegs(..) | Body::Confirm(_)) => true,
            (_, Body::Cancel(key)) => self.live(standing.account, key).is_ok(),
            _ => false,
        }
    }

    #[inline]
    fn names_withheld_pool(&self, bundle: &Bundle, numbers: &[u32]) -> bool {
        self.sides.iter().map(|side| &side.state).filter(|side| !side.summary.v2.withheld.is_empty()).any(|side| {
            let own = offers(bundle, numbers).filter(|offer| offer.choice.ledger == side.ledger);
            own.flat_map(|offer| offer.numbers).any(|pool| side.summary.v2.withheld.contains(pool))
        })
    }

    /// Returns the booking that stands until this one is confirmed, if there is one.
    fn book(
        &mut self,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        preempted: bool,
        answer: &mut Answer,
    ) -> Option<Box<Live>> {
        let barred = if preempted { Some(Reason::Cancelled) } else { standing.barred };
        let result = match barred {
            None if self.names_withheld_pool(bundle, numbers) => Err((Reason::UnitUnavailable, None)),
            Some(reason) => Err((reason, None)),
            None => self.replace_and_take(standing, bundle, numbers, answer),
        };
        if let Err((reason, leg)) = result {
            let reason = if self.may_be_for_overdue_holds(reason) { Reason::Busy } else { reason };
            answer.verdict = Verdict { leg, ..Verdict::refused(reason) };
            answer.trailer.cancel_until.clear();
            answer.holds.clear();
            answer.others.clear();
            answer.others.extend(offers(bundle, numbers).flat_map(|offer| named(offer.choice.ledger, offer.numbers)));
        } else if bundle.hold_ms.0 > 0 {
            answer.verdict.expires_ms = Some(self.book.summary.time_ms.saturating_add(bundle.hold_ms.0));
        }
        result.ok().flatten()
    }

    /// Holds that fall due together take several blocks to expire. Until then, units may only seem to be lacking.
    fn may_be_for_overdue_holds(&self, reason: Reason) -> bool {
        matches!(reason, Reason::SoldOut | Reason::UnitUnavailable | Reason::AccountLimit | Reason::MaxPerAccount)
            && self.book.summary.rules.refusals_await_expiries()
            && self.book.first_overdue().is_some()
    }

    fn replace_and_take(
        &mut self,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<Option<Box<Live>>, Refusal> {
        let Some(key) = &bundle.replaces else {
            return self.take_instead((&[], &[]), standing, bundle, numbers, answer).map(|()| None);
        };
        let old = self.live(standing.account, key).map_err(|(state, _)| (why_not_live(state), None))?;
        self.check_cancel_deadline(&old, u8::MAX)?;
        let stands = bundle.hold_ms.0 > 0 && self.book.summary.rules.holds_replacements();
        match self.partner(&old) {
            Some(partner) if stands || old.replaces(&partner) => return Err((Reason::ReplacementOpen, None)),
            Some(replacement) => {
                let both = only_in([old.holds(), replacement.holds()], []);
                let added = only_in([replacement.holds()], [old.holds()]);
                let counted =
                    [self.counted(old.ordinal, old.holds()), self.counted(replacement.ordinal, &added)].concat();
                self.take_instead((&both, &counted), standing, bundle, numbers, answer)?;
                self.set_state(&replacement, BookingState::Replaced, None);
            }
            None if stands && old.links >= HELD_REPLACEMENTS_MAX => return Err((Reason::TooComplex, None)),
            None if stands => {
                return self.take_beside(&old, standing, bundle, numbers, answer).map(|()| Some(Box::new(old)));
            }
            None => {
                let counted = self.counted(old.ordinal, old.holds());
                self.take_instead((old.holds(), &counted), standing, bundle, numbers, answer)?
            }
        }
        self.set_state(&old, BookingState::Replaced, None);
        Ok(None)
    }

    /// Gives back the `released` units and takes the bundle's, or does neither. Some of them `counted` against a cap.
    fn take_instead(
        &mut self,
        (released, counted): (&[Held<Var>], &[Held<Var>]),
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        let before = self.journals();
        self.free(released);
        let taken = self.take_allowed(bundle, numbers, answer).map_err(|(reason, leg)| (reason, Some(leg)));
        let allowed = taken.and_then(|()| self.check_limits(standing, counted, &answer.holds));
        if let Err(refusal) = allowed.and_then(|()| self.draw_on_quotas(standing, released, &answer.holds)) {
            self.undo_to(before);
            return Err(refusal);
        }
        self.end_claims(&answer.holds);
        self.count(standing.account, &answer.holds, u64::saturating_add);
        self.count(standing.account, counted, u64::saturating_sub);
        Ok(())
    }

    /// Chooses the units that the bundle would get in place of `old`, and takes only those that `old` lacks.
    fn take_beside(
        &mut self,
        old: &Live,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        let before = self.journals();
        self.free(old.holds());
        let chosen = self.take_allowed(bundle, numbers, answer);
        self.undo_to(before);
        chosen.map_err(|(reason, leg)| (reason, Some(leg)))?;
        let added = only_in([&answer.holds[..]], [old.holds()]);
        self.check_limits(standing, &[], &added)?;
        self.draw_on_quotas(standing, &[], &added)?;
        self.end_claims(&added);
        added.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Take, &held.units));
        self.count(standing.account, &added, u64::saturating_add);
        Ok(())
    }

    /// The length of each side's journal.
    pub fn journals(&self) -> [u64; LEDGERS_PER_PARTITION_MAX] {
        let mut lengths = [0; LEDGERS_PER_PARTITION_MAX];
        self.sides.iter().zip(&mut lengths).for_each(|(side, length)| *length = side.state.pools.mark().journal);
        lengths
    }

    pub fn undo_to(&mut self, journals: [u64; LEDGERS_PER_PARTITION_MAX]) {
        self.sides.iter_mut().zip(journals).for_each(|(side, journal)| side.state.pools.undo_to(journal));
    }

    pub fn free(&mut self, holds: &[Held<Var>]) {
        holds.iter().for_each(|held| self.pools(held.ledger).prefetch(held.pool.0 as u32));
        holds.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Free, &held.units));
    }
}
