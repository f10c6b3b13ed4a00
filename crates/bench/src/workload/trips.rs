//! Bookings with all that follows them: a traveler holds, pays, cancels or looks again once the last step is answered.
//!
//! What is booked comes from a workload's [`Wishes`].

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use chimera_ops::{Amend, Assurance, Book, Leg, Operation, Outcome, ReadBooking, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::holiday::{CANCELLED_SHARE, FOLLOW_UP_AFTER, LOOKED_UP_SHARE, cancel, fresh_key};
use crate::source::{REPEAT_TAG, Source, Tag};

const HOLD_MS: u64 = 5_000;
const PAYING_US: Range<u64> = 500_000..2_000_000;

#[derive(Clone, Copy)]
pub struct Habits {
    pub held_share: f64,
    /// Of the holds. The rest expire.
    pub confirmed_share: f64,
    /// A booking that has no final answer this long after it was due is sent again.
    pub impatient_after: &'static [Duration],
}

impl Habits {
    pub const USUAL: Habits = Habits { held_share: 0.4, confirmed_share: 0.75, impatient_after: &[] };
    pub const CHECKOUT: Habits = Habits { held_share: 1.0, confirmed_share: 1.0 / 3.0, impatient_after: &[] };
    pub const CROWD: Habits = Habits {
        held_share: 1.0,
        confirmed_share: 1.0,
        impatient_after: &[Duration::from_secs(1), Duration::from_secs(2)],
    };
}

#[derive(Default)]
pub struct Wish {
    pub legs: Vec<Leg>,
    pub partition: String,
    pub tag: &'static str,
    /// The next mass cancellation ends it.
    pub is_called_off: bool,
    /// It is sent again this long after it was due, answered or not.
    pub repeats_after: &'static [Duration],
}

pub trait Wishes: Send {
    fn next(&mut self, due: Duration, is_hold: bool) -> Wish;

    fn payment_tag(&self, _partition: &str, _due: Duration) -> &'static str {
        "confirm"
    }

    /// When the bookings that are called off by this time are cancelled.
    fn mass_cancellation(&self, time: Duration) -> Range<Duration> {
        time..time
    }

    /// See [`Source::was_pulled`].
    fn was_pulled(&self, _booked: &Outcome) -> Option<bool> {
        None
    }
}

/// A time, and a serial number.
type Slot = (Duration, u64);

/// What a traveler does once a booking has committed.
struct Intent {
    partition: String,
    confirms: bool,
    then: Option<Later>,
    /// The repeats that an answer makes needless.
    reminders: Vec<Slot>,
}

#[derive(Clone, Copy)]
enum Later {
    Cancel,
    LookUp,
    MassCancel,
}

pub struct Trips<W> {
    pub arrivals: Arrivals,
    pub length: Duration,
    pub wishes: W,
    pub habits: Habits,
    pub rng: Rng,
    pub keys: Rng,
    pub overlap_share: f64,
    pub agenda: Agenda,
}

#[derive(Default)]
pub struct Agenda {
    /// By the key of a booking that has no final answer yet.
    intents: HashMap<String, Intent>,
    planned: BTreeMap<Slot, (Request, &'static str)>,
    serial: u64,
}

impl<W: Wishes> Trips<W> {
    fn plan(&mut self, due: Duration, request: Request, tag: &'static str) -> Slot {
        self.agenda.serial += 1;
        let slot = (due, self.agenda.serial);
        if due <= self.length {
            self.agenda.planned.insert(slot, (request, tag));
        }
        slot
    }

    fn book(&mut self, due: Duration) -> (Request, Tag) {
        let Habits { held_share, confirmed_share, impatient_after } = self.habits;
        let is_hold = self.rng.f64() < held_share;
        let Wish { legs, partition, tag, is_called_off, repeats_after } = self.wishes.next(due, is_hold);
        let confirms = is_hold && self.rng.f64() < confirmed_share;
        let then = match self.rng.f64() {
            _ if is_hold && !confirms => None,
            lot if lot < CANCELLED_SHARE => Some(Later::Cancel),
            _ if is_called_off => Some(Later::MassCancel),
            lot => (lot < CANCELLED_SHARE + LOOKED_UP_SHARE).then_some(Later::LookUp),
        };
        let key = fresh_key(&mut self.keys);
        let (traveler, hold_ms) = (Some(format!("t-{}", self.rng.u32(..10_000_000))), is_hold.then_some(HOLD_MS));
        let book = Operation::Book(Book { key: key.clone(), traveler, legs, hold_ms, ..Book::default() });
        let assurance = (self.rng.f64() < self.overlap_share).then_some(Assurance::Overlap);
        let request = Request { assurance, ..book.into() };
        let mut repeat = |after: &Duration| self.plan(due + *after, request.clone(), REPEAT_TAG);
        repeats_after.iter().for_each(|after| _ = repeat(after));
        let reminders = Vec::from_iter(impatient_after.iter().map(repeat));
        if confirms || then.is_some() || !reminders.is_empty() {
            self.agenda.intents.insert(key, Intent { partition, confirms, then, reminders });
        }
        (request, tag.into())
    }

    /// Returns the booking's key and intent, at its first final answer.
    fn answered(&mut self, op: &Operation) -> Option<(String, Intent)> {
        let Operation::Book(Book { key, .. }) = op else { return None };
        let (booking, intent) = self.agenda.intents.remove_entry(key)?;
        intent.reminders.iter().for_each(|slot| _ = self.agenda.planned.remove(slot));
        Some((booking, intent))
    }
}

impl<W: Wishes> Source for Trips<W> {
    fn due(&self) -> Option<Duration> {
        self.agenda.planned.keys().next().map(|(due, _)| *due).into_iter().chain(self.arrivals.peek()).min()
    }

    fn take(&mut self) -> (Request, Tag) {
        let arrival = self.arrivals.peek().unwrap_or(Duration::MAX);
        if let Some(entry) = self.agenda.planned.first_entry().filter(|entry| entry.key().0 <= arrival) {
            let (request, tag) = entry.remove();
            return (request, tag.into());
        }
        self.arrivals.advance();
        self.book(arrival)
    }

    fn committed(&mut self, op: &Operation, mut at: Duration) {
        let Some((booking, Intent { partition, confirms, then, .. })) = self.answered(op) else { return };
        if confirms {
            at += Duration::from_micros(self.rng.u64(PAYING_US));
            let (key, tag) = (fresh_key(&mut self.keys), self.wishes.payment_tag(&partition, at));
            let confirm = Amend { key, partition: partition.clone(), booking: booking.clone(), legs: None };
            self.plan(at, Operation::Confirm(confirm).into(), tag);
        }
        let (due, tag) = match then {
            None => return,
            Some(Later::LookUp) => {
                let read = Operation::ReadBooking(ReadBooking { partition, booking, ..ReadBooking::default() });
                self.plan(at + FOLLOW_UP_AFTER, read.into(), "read-booking");
                return;
            }
            Some(Later::Cancel) => (at + FOLLOW_UP_AFTER, "cancel"),
            Some(Later::MassCancel) => {
                let span = self.wishes.mass_cancellation(at);
                (span.start + (span.end - span.start).mul_f64(self.rng.f64()), "mass-cancel")
            }
        };
        let cancel = cancel(&mut self.keys, &partition, booking);
        self.plan(due, cancel, tag);
    }

    fn refused(&mut self, op: &Operation) {
        self.answered(op);
    }

    fn was_pulled(&self, booked: &Outcome) -> Option<bool> {
        self.wishes.was_pulled(booked)
    }
}
