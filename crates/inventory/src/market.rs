//! What accounts do: book, cancel and confirm. Also the expiry of holds.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Command, Key};
use chimera_ops::{Author, BookingState, Effect, Held, Reason, Verdict};
use chimera_types::{Height, LEDGERS_PER_PARTITION_MAX, LedgerId};

use crate::book::Book;
use crate::pools::{Change, Pools};
use crate::prepare::Scratch;
use crate::receipts::{Leaves, abridged, repeated};
use crate::records::{Answer, Head, Name, Ordinal, Role};
use crate::side::Side;
use crate::taking::named;
use crate::track::Track;

/// One block expires holds until it has released units of this many pools. The rest wait for the next.
const EXPIRY_POOLS_MAX: usize = 20_000;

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

/// A booking that is booked or held.
struct Live {
    ordinal: Ordinal,
    name: Name,
    /// 0 once it needs no confirmation.
    hold_until: Var,
    answer: Answer,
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
                let role = match body {
                    Body::Book(bundle) => self.book(standing, bundle, own, found.preempted, &mut answer),
                    other => self.amend(standing, other, &mut answer.verdict),
                };
                let hold_until = Var(answer.verdict.expires_ms.unwrap_or(0));
                self.book.append(probe, &Head { name, height, hold_until, role }, Some(&answer));
            }
            let digest = |ledger, pool| self.pools(ledger).get(pool).digest;
            leaves.push((standing.author, key, &operation), height, &answer, digest);
        }
    }

    fn book(
        &mut self,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        preempted: bool,
        answer: &mut Answer,
    ) -> Role {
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
        Role::Booking
    }

    fn replace_and_take(
        &mut self,
        standing: &Standing,
        bundle: &Bundle,
        numbers: &[u32],
        answer: &mut Answer,
    ) -> Result<(), (Reason, Option<u8>)> {
        let old = match &bundle.replaces {
            Some(key) => Some(self.live(standing.account, key).map_err(|(state, _)| (why_not_live(state), None))?),
            None => None,
        };
        let mut before = [0; LEDGERS_PER_PARTITION_MAX];
        self.sides.iter().zip(&mut before).for_each(|(side, journal)| *journal = side.state.pools.mark().journal);
        let released = old.as_ref().map_or(&[][..], |old| &old.answer.holds);
        self.free(released);
        let taken = self.take_legs(bundle, numbers, answer).map_err(|(reason, leg)| (reason, Some(leg)));
        if let Err(refusal) = taken.and_then(|()| self.check_limits(standing, released, &answer.holds)) {
            self.sides.iter_mut().zip(before).for_each(|(side, journal)| side.state.pools.undo_to(journal));
            return Err(refusal);
        }
        self.count(standing.account, &answer.holds, u64::saturating_add);
        if let Some(old) = &old {
            self.count(standing.account, released, u64::saturating_sub);
            self.set_state(old, BookingState::Replaced);
        }
        Ok(())
    }

    fn check_limits(
        &self,
        standing: &Standing,
        old: &[Held<Var>],
        new: &[Held<Var>],
    ) -> Result<(), (Reason, Option<u8>)> {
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

    fn free(&mut self, holds: &[Held<Var>]) {
        holds.iter().for_each(|held| self.pools(held.ledger).prefetch(held.pool.0 as u32));
        holds.iter().for_each(|held| self.pools_mut(held.ledger).change(held.pool.0 as u32, Change::Free, &held.units));
    }

    /// The booking under `key` if it is live, and otherwise its state and ordinal.
    ///
    /// A hold that is overdue expires here, so a backlog of expiries changes no outcome.
    fn live(&mut self, account: Var, key: &Key) -> Result<Live, (BookingState, Option<Ordinal>)> {
        let name = Name { account, key: key.clone() };
        let found = self.book.records.find(&name, Ordinal::MAX);
        let Some((ordinal, head, answer, state)) = found.booking(&self.book.records) else {
            return Err((BookingState::Unknown, found.first.map(|(ordinal, _)| ordinal)));
        };
        match state {
            BookingState::Booked => Ok(Live { ordinal, name, hold_until: Var(0), answer }),
            BookingState::Held => {
                let live = Live { ordinal, name, hold_until: head.hold_until, answer };
                if live.hold_until.0 > self.book.summary.time_ms {
                    return Ok(live);
                }
                self.release(&live, BookingState::Expired);
                Err((BookingState::Expired, Some(ordinal)))
            }
            ended => Err((ended, Some(ordinal))),
        }
    }

    fn release(&mut self, booking: &Live, state: BookingState) {
        self.free(&booking.answer.holds);
        self.count(booking.name.account, &booking.answer.holds, u64::saturating_sub);
        self.set_state(booking, state);
    }

    fn set_state(&mut self, booking: &Live, state: BookingState) {
        self.note(booking.name.clone(), booking.hold_until, Role::Status(state, Var(booking.ordinal)));
    }

    fn note(&mut self, name: Name, hold_until: Var, role: Role) {
        let probe = self.book.records.probe(name.account, &name.key);
        self.book.append(probe, &Head { name, height: Var(self.height), hold_until, role }, None);
    }

    fn amend(&mut self, standing: &Standing, body: &Body, verdict: &mut Verdict) -> Role {
        let (Body::Cancel(key) | Body::Confirm(key)) = body else { return Role::Amendment(None) };
        let booking = self.live(standing.account, key);
        let ordinal = booking.as_ref().map_or_else(|(_, ordinal)| *ordinal, |live| Some(live.ordinal));
        let result = match (body, booking) {
            (Body::Cancel(_), booking) => self.cancel(Name { account: standing.account, key: key.clone() }, booking),
            (_, Ok(live)) if live.hold_until.0 == 0 => Ok(Effect::AlreadyConfirmed),
            (_, Ok(_)) if standing.barred == Some(Reason::AccountSuspended) => Err(Reason::AccountSuspended),
            (_, Ok(live)) => {
                self.set_state(&live, BookingState::Booked);
                Ok(Effect::Confirmed)
            }
            (_, Err((state, _))) => Err(why_not_live(state)),
        };
        (verdict.effect, verdict.reason) = (result.ok(), result.err());
        Role::Amendment(ordinal.map(Var))
    }

    fn cancel(&mut self, name: Name, booking: Result<Live, (BookingState, Option<Ordinal>)>) -> Result<Effect, Reason> {
        match booking {
            Ok(live) => {
                self.release(&live, BookingState::Cancelled);
                Ok(Effect::Released)
            }
            Err((BookingState::Cancelled, _)) => Ok(Effect::AlreadyCancelled),
            Err((BookingState::Refused, _)) => Ok(Effect::WasRefused),
            Err((BookingState::Expired, _)) => Ok(Effect::AlreadyExpired),
            Err((BookingState::Replaced, _)) => Ok(Effect::AlreadyReplaced),
            Err((_, Some(_))) => Err(Reason::UnknownBooking),
            Err((_, None)) => {
                if !self.book.records.find(&name, Ordinal::MAX).preempted {
                    self.note(name, Var(0), Role::Preempted);
                }
                Ok(Effect::Preempted)
            }
        }
    }

    /// Ends the holds whose time has come, earliest first.
    pub fn expire(&mut self) {
        let mut pools = 0;
        while pools < EXPIRY_POOLS_MAX
            && let Some(&(deadline, ordinal)) = self.book.holds.first()
            && deadline <= self.book.summary.time_ms
            && let Some((head, answer)) = self.book.records.head(ordinal).zip(self.book.records.answer(ordinal))
        {
            pools += answer.holds.len();
            self.release(
                &Live { ordinal, name: head.name, hold_until: head.hold_until, answer },
                BookingState::Expired,
            );
        }
    }
}

fn why_not_live(state: BookingState) -> Reason {
    match state {
        BookingState::Cancelled => Reason::Cancelled,
        BookingState::Expired => Reason::Expired,
        BookingState::Replaced => Reason::Replaced,
        _ => Reason::UnknownBooking,
    }
}
