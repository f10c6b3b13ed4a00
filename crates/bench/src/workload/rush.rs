//! The bookings of `rush`: trips with all that follows them, and the crowd that comes when a sale opens.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::{Amend, Assurance, Book, Leg, LegOption, Operation, ReadBooking, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::catalogue::Travelers;
use super::holiday::{CANCELLED_SHARE, FOLLOW_UP_AFTER, LOOKED_UP_SHARE, cancel, fresh_key};
use super::stock::{PoolGroup, Stock};
use super::weather::Weather;
use crate::source::{REPEAT_TAG, Source, Tag};

const HELD_SHARE: f64 = 0.4;
const HOLD_MS: u64 = 5_000;
/// Of the holds that nobody cancels. The rest expire.
const CONFIRMED_SHARE: f64 = 0.75;
/// A storm closes the third most popular city, and every booking there is cancelled.
const CLOSED_CITY: usize = 2;
/// In a retry storm, each booking is sent again this long after the first time.
const REPEATS_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(200)];

const SALE_PARTITION: &str = "hotel+rail";
const SALE_HOTELS: usize = 32;
const SALE_TRAINS: usize = 8;
/// Each guest would take a room in any of this many hotels.
const SALE_CHOICES: usize = 4;
const SALE_GUESTS_PER_ROOM: u64 = 3;
/// Keeps the seats of a train within a pool.
const SALE_ROOMS_PER_HOTEL_MAX: u64 = 8_000;

/// What a traveler does once a booking has committed.
#[derive(Clone, Copy)]
struct Intent {
    partition: &'static str,
    confirms: bool,
    then: Option<Later>,
}

#[derive(Clone, Copy)]
enum Later {
    Cancel,
    LookUp,
    MassCancel,
}

pub struct Trips {
    pub arrivals: Arrivals,
    pub length: Duration,
    pub weather: Weather,
    pub travelers: Travelers,
    pub rng: Rng,
    pub keys: Rng,
    pub stock: Arc<Stock>,
    pub overlap_share: f64,
    pub agenda: Agenda,
}

#[derive(Default)]
pub struct Agenda {
    /// By the key of a booking that has not committed yet.
    intents: HashMap<String, Intent>,
    /// By time and a serial number.
    planned: BTreeMap<(Duration, u64), (Request, &'static str)>,
    serial: u64,
}

impl Trips {
    fn plan(&mut self, due: Duration, request: Request, tag: &'static str) {
        if due <= self.length {
            self.agenda.serial += 1;
            self.agenda.planned.insert((due, self.agenda.serial), (request, tag));
        }
    }

    fn book(&mut self, due: Duration) -> (Request, Tag) {
        let trip = self.travelers.next_trip();
        let is_hold = self.rng.f64() < HELD_SHARE;
        let confirms = is_hold && self.rng.f64() < CONFIRMED_SHARE;
        let then = match self.rng.f64() {
            _ if is_hold && !confirms => None,
            lot if lot < CANCELLED_SHARE => Some(Later::Cancel),
            _ if trip.city == CLOSED_CITY => Some(Later::MassCancel),
            lot => (lot < CANCELLED_SHARE + LOOKED_UP_SHARE).then_some(Later::LookUp),
        };
        let key = fresh_key(&mut self.keys);
        if confirms || then.is_some() {
            self.agenda.intents.insert(key.clone(), Intent { partition: trip.partition(), confirms, then });
        }
        let (traveler, hold_ms) = (Some(format!("t-{}", self.rng.u32(..10_000_000))), is_hold.then_some(HOLD_MS));
        let book = Operation::Book(Book { key, traveler, legs: self.stock.legs(&trip), hold_ms, ..Book::default() });
        let assurance = (self.rng.f64() < self.overlap_share).then_some(Assurance::Overlap);
        let request = Request { assurance, ..book.into() };
        if self.weather.is_retry_storm(due) {
            REPEATS_AFTER.into_iter().for_each(|after| self.plan(due + after, request.clone(), REPEAT_TAG));
        }
        (request, if is_hold { "hold" } else { trip.product.tag() }.into())
    }
}

impl Source for Trips {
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
        let Operation::Book(Book { key, .. }) = op else { return };
        let Some((booking, Intent { partition, confirms, then })) = self.agenda.intents.remove_entry(key) else {
            return;
        };
        if confirms {
            // Paying takes from half a second to two.
            at += Duration::from_micros(self.rng.u64(500_000..2_000_000));
            let confirm = Amend {
                key: fresh_key(&mut self.keys),
                partition: partition.into(),
                booking: booking.clone(),
                legs: None,
            };
            self.plan(at, Operation::Confirm(confirm).into(), "confirm");
        }
        let (due, tag) = match then {
            None => return,
            Some(Later::LookUp) => {
                let read = Operation::ReadBooking(ReadBooking {
                    partition: partition.into(),
                    booking,
                    ..ReadBooking::default()
                });
                return self.plan(at + FOLLOW_UP_AFTER, read.into(), "read-booking");
            }
            Some(Later::Cancel) => (at + FOLLOW_UP_AFTER, "cancel"),
            Some(Later::MassCancel) => {
                let span = self.weather.mass_cancellation(at);
                (span.start + (span.end - span.start).mul_f64(self.rng.f64()), "mass-cancel")
            }
        };
        let cancel = cancel(&mut self.keys, partition, booking);
        self.plan(due, cancel, tag);
    }
}

/// The festivals whose sales open, one in each cycle.
#[derive(Clone)]
pub struct Festivals {
    pub run: String,
    pub weather: Weather,
}

impl Festivals {
    fn hotel(&self, sale: usize, number: usize) -> String {
        format!("{}/Festival {sale}/Inn {number}/Double/2027-08-14", self.run)
    }

    fn train(&self, sale: usize, number: usize) -> String {
        format!("{}/MR 70{number} Wien-Festival {sale}/2027-08-14/2nd", self.run)
    }

    /// Rooms for a third of the guests of all sales together, and more seats than rooms.
    pub fn groups(&self, guests: u64) -> [PoolGroup; 2] {
        let sales = self.weather.sale_count;
        let rooms =
            (guests / SALE_GUESTS_PER_ROOM / (sales * SALE_HOTELS) as u64).clamp(1, SALE_ROOMS_PER_HOTEL_MAX) as u32;
        let group = |ledger, size, count, name: fn(&Festivals, usize, usize) -> String| {
            let pools = (0..sales).flat_map(|sale| (0..count).map(move |number| name(self, sale, number))).collect();
            PoolGroup { ledger, partition: SALE_PARTITION, first: 0, size, pools }
        };
        let seats = 2 * rooms * (SALE_HOTELS / SALE_TRAINS) as u32;
        [group("hotel", rooms, SALE_HOTELS, Festivals::hotel), group("rail", seats, SALE_TRAINS, Festivals::train)]
    }
}

pub struct Crowd {
    pub festivals: Festivals,
    pub arrivals: Arrivals,
    pub rng: Rng,
    pub keys: Rng,
}

impl Source for Crowd {
    fn due(&self) -> Option<Duration> {
        self.arrivals.peek()
    }

    fn take(&mut self) -> (Request, Tag) {
        let sale = self.festivals.weather.cycle_at(self.arrivals.peek().unwrap_or_default());
        self.arrivals.advance();
        let (first, train) = (self.rng.usize(..SALE_HOTELS), self.festivals.train(sale, self.rng.usize(..SALE_TRAINS)));
        let option = |nth: usize| {
            let pools = vec![self.festivals.hotel(sale, (first + nth) % SALE_HOTELS)];
            LegOption { pools, count: Some(1), ..LegOption::default() }
        };
        let legs = vec![
            Leg { ledger: "rail".into(), pools: vec![train], count: Some(1), ..Leg::default() },
            Leg { ledger: "hotel".into(), any_of: (0..SALE_CHOICES).map(option).collect(), ..Leg::default() },
        ];
        (Operation::Book(Book { key: fresh_key(&mut self.keys), legs, ..Book::default() }).into(), "sale".into())
    }
}
