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
use crate::receipts::{Leaves, abridged, repeated};
use crate::records::{Answer, Head, Name, Ordinal, Role};
use crate::side::Side;
use crate::taking::named;
use crate::track::Track;

/// Why a booking is refused, and the leg at fault.
type Refusal = (Reason, Option<u8>);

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
}

impl Market<'_> {
    #[inline]
    pub fn slot(&self, ledger: LedgerId) -> usize {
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
        self.prepare(standing.account, commands, scratch, leaves);
        let (mut numbers, mut answer) = (&scratch.numbers[..], Answer::default());
        for (Command { key, body }, &probe) in commands.iter().zip(&scratch.probes) {
            let pools = if let Body::Book(bundle) = body { bundle.pools.len() } else { 0 };
            let own = numbers.split_off(..pools).unwrap_or_default();
            let (name, operation) =
                (Name { account: standing.account, key: key.clone() }, body.digest(&mut scratch.bytes));
            let found = self.book.records.find_at(probe, &name, Ordinal::MAX);
            let mut height = Var(self.height);
            if let Some(first) = repeated(&self.book.records, &found, &operation) {
                (height, answer) = first;
            } else {
                (answer.operation, answer.index) = (abridged(&operation), leaves.next_index());
                answer.verdict = Verdict::default();
                answer.holds.clear();
                answer.others.clear();
                let (role, original) = match body {
                    Body::Book(bundle) => {
                        (Role::Booking, self.book(standing, bundle, own, found.preempted, &mut answer))
                    }
                    other => (self.amend(standing, other, &mut answer.verdict), None),
                };
                let hold_until = Var(answer.verdict.expires_ms.unwrap_or(0));
                let head = Head { name, height, hold_until, role };
                self.book.append(probe, &head, Some(&answer));
                if let Some(original) = original {
                    self.link(*original, head.name);
                }
            }
            let digest = |ledger, pool| self.pools(ledger).get(pool).digest;
            leaves.push((standing.author, key, &operation), height, &answer, digest);
        }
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
            Some(reason) => Err((reason, None)),
            None => self.replace_and_take(standing, bundle, numbers, answer),
        };
        if let Err((reason, leg)) = result {
            answer.verdict = Verdict { leg, ..Verdict::refused(reason) };
            answer.holds.clear();
            answer.others.clear();
            let mut rest = numbers;
            for choice in bundle.choices.iter() {
                answer
                    .others
                    .extend(named(choice.ledger, rest.split_off(..usize::from(choice.pools)).unwrap_or_default()));
            }
        } else if bundle.hold_ms.0 > 0 {
            answer.verdict.expires_ms = Some(self.book.summary.time_ms.saturating_add(bundle.hold_ms.0));
        }
        result.ok().flatten()
    }

    fn replace_and_take(
        &mut self,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<Option<Box<Live>>, Refusal> {
        let Some(key) = &bundle.replaces else {
            return self.take_instead(&[], standing, bundle, numbers, answer).map(|()| None);
        };
        let old = self.live(standing.account, key).map_err(|(state, _)| (why_not_live(state), None))?;
        let stands = bundle.hold_ms.0 > 0 && self.book.summary.rules.holds_replacements();
        match self.partner(&old) {
            Some(partner) if stands || old.replaces(&partner) => return Err((Reason::ReplacementOpen, None)),
            Some(replacement) => {
                let both = only_in([old.holds(), replacement.holds()], []);
                self.take_instead(&both, standing, bundle, numbers, answer)?;
                self.set_state(&replacement, BookingState::Replaced);
            }
            None if stands => {
                return self.take_beside(&old, standing, bundle, numbers, answer).map(|()| Some(Box::new(old)));
            }
            None => self.take_instead(old.holds(), standing, bundle, numbers, answer)?,
        }
        self.set_state(&old, BookingState::Replaced);
        Ok(None)
    }

    /// Gives back the `released` units and takes the bundle's, or does neither.
    fn take_instead(
        &mut self,
        released: &[Held<Var>],
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), Refusal> {
        let before = self.journals();
        self.free(released);
        let taken = self.take_legs(bundle, numbers, answer).map_err(|(reason, leg)| (reason, Some(leg)));
        if let Err(refusal) = taken.and_then(|()| self.check_limits(standing, released, &answer.holds)) {
            self.undo_to(before);
            return Err(refusal);
        }
        self.count(standing.account, &answer.holds, u64::saturating_add);
        self.count(standing.account, released, u64::saturating_sub);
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
        let chosen = self.take_legs(bundle, numbers, answer);
        self.undo_to(before);
        chosen.map_err(|(reason, leg)| (reason, Some(leg)))?;
        let added = only_in([&answer.holds[..]], [old.holds()]);
        self.check_limits(standing, &[], &added)?;
        added.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Take, &held.units));
        self.count(standing.account, &added, u64::saturating_add);
        Ok(())
    }

    /// The length of each side's journal.
    fn journals(&self) -> [u64; LEDGERS_PER_PARTITION_MAX] {
        let mut lengths = [0; LEDGERS_PER_PARTITION_MAX];
        self.sides.iter().zip(&mut lengths).for_each(|(side, length)| *length = side.state.pools.mark().journal);
        lengths
    }

    fn undo_to(&mut self, journals: [u64; LEDGERS_PER_PARTITION_MAX]) {
        self.sides.iter_mut().zip(journals).for_each(|(side, journal)| side.state.pools.undo_to(journal));
    }

    fn check_limits(&self, standing: &Standing, old: &[Held<Var>], new: &[Held<Var>]) -> Result<(), Refusal> {
        for (slot, (&ledger, limit)) in self.ledgers.iter().zip(standing.max_units).enumerate() {
            let Some(limit) = limit else { continue };
            let units = |holds: &[Held<Var>]| -> u64 {
                holds.iter().filter(|held| held.ledger == ledger).map(|held| held.units.len() as u64).sum()
            };
            let held = self.book.summary.units_held[standing.account.0 as usize * self.ledgers.len() + slot];
            if units(new) > units(old) && held + units(new) > u64::from(limit) + units(old) {
                return Err((Reason::AccountLimit, new.iter().find(|held| held.ledger == ledger).map(|held| held.leg)));
            }
        }
        Ok(())
    }

    /// Adds to, or subtracts from, the units that an account holds.
    pub fn count(&mut self, account: Var, holds: &[Held<Var>], combine: impl Fn(u64, u64) -> u64) {
        for held in holds {
            let at = account.0 as usize * self.ledgers.len() + self.slot(held.ledger);
            let total = &mut self.book.summary.units_held[at];
            *total = combine(*total, held.units.len() as u64);
        }
    }

    pub fn free(&mut self, holds: &[Held<Var>]) {
        holds.iter().for_each(|held| self.pools(held.ledger).prefetch(held.pool.0 as u32));
        holds.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Free, &held.units));
    }
}
