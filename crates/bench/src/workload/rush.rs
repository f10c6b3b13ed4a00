//! The bookings of `rush`: trips in all weathers, and the crowd that comes when a sale opens.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::{Book, Leg, LegOption, Operation, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::catalogue::Travelers;
use super::holiday::fresh_key;
use super::stock::{PoolGroup, Stock};
use super::trips::{Wish, Wishes};
use super::weather::Weather;
use crate::source::{Source, Tag};

/// A storm closes the third most popular city, and every booking there is cancelled.
const CLOSED_CITY: usize = 2;
/// In a retry storm, each booking is sent again this long after the first time.
const REPEATS_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(200)];

pub const SALE_PARTITION: &str = "hotel+rail";
const SALE_HOTELS: usize = 32;
const SALE_TRAINS: usize = 8;
/// Each guest would take a room in any of this many hotels.
const SALE_CHOICES: usize = 4;
const SALE_GUESTS_PER_ROOM: u64 = 3;
/// Keeps the seats of a train within a pool.
const SALE_ROOMS_PER_HOTEL_MAX: u64 = 8_000;

/// The trips of `holiday`, as wishes.
pub struct Holidays {
    pub travelers: Travelers,
    pub stock: Arc<Stock>,
    pub weather: Option<Weather>,
}

impl Wishes for Holidays {
    fn next(&mut self, due: Duration, is_hold: bool) -> Wish {
        let trip = self.travelers.next_trip();
        let is_repeated = self.weather.as_ref().is_some_and(|weather| weather.is_retry_storm(due));
        Wish {
            legs: self.stock.legs(&trip),
            partition: trip.partition().into(),
            tag: if is_hold { "hold" } else { trip.product.tag() },
            is_called_off: self.weather.is_some() && trip.city == CLOSED_CITY,
            repeats_after: if is_repeated { &REPEATS_AFTER } else { &[] },
        }
    }

    fn mass_cancellation(&self, time: Duration) -> Range<Duration> {
        self.weather.as_ref().expect("only weather calls trips off").mass_cancellation(time)
    }
}

/// The festivals whose sales open.
#[derive(Clone)]
pub struct Festivals {
    pub run: String,
    pub sales: usize,
}

impl Festivals {
    fn hotel(&self, sale: usize, number: usize) -> String {
        format!("{}/Festival {sale}/Inn {number}/Double/2027-08-14", self.run)
    }

    fn train(&self, sale: usize, number: usize) -> String {
        format!("{}/MR 70{number} Wien-Festival {sale}/2027-08-14/2nd", self.run)
    }

    /// What one guest wants.
    pub fn legs(&self, sale: usize, rng: &mut Rng) -> Vec<Leg> {
        let (first, train) = (rng.usize(..SALE_HOTELS), self.train(sale, rng.usize(..SALE_TRAINS)));
        let option = |nth: usize| {
            let pools = vec![self.hotel(sale, (first + nth) % SALE_HOTELS)];
            LegOption { pools, count: Some(1), ..LegOption::default() }
        };
        vec![
            Leg { ledger: "rail".into(), pools: vec![train], count: Some(1), ..Leg::default() },
            Leg { ledger: "hotel".into(), any_of: (0..SALE_CHOICES).map(option).collect(), ..Leg::default() },
        ]
    }

    /// Rooms for a third of the guests of all sales together, and more seats than rooms.
    pub fn groups(&self, guests: u64) -> [PoolGroup; 2] {
        let sales = self.sales;
        let rooms =
            (guests / SALE_GUESTS_PER_ROOM / (sales * SALE_HOTELS) as u64).clamp(1, SALE_ROOMS_PER_HOTEL_MAX) as u32;
        let group = |ledger, size, count, name: fn(&Festivals, usize, usize) -> String| {
            let pools = (0..sales).flat_map(|sale| (0..count).map(move |number| name(self, sale, number))).collect();
            PoolGroup::new(ledger, SALE_PARTITION, size, pools)
        };
        let seats = 2 * rooms * (SALE_HOTELS / SALE_TRAINS) as u32;
        [group("hotel", rooms, SALE_HOTELS, Festivals::hotel), group("rail", seats, SALE_TRAINS, Festivals::train)]
    }
}

pub struct Crowd {
    pub festivals: Festivals,
    pub weather: Weather,
    pub arrivals: Arrivals,
    pub rng: Rng,
    pub keys: Rng,
}

impl Source for Crowd {
    fn due(&self) -> Option<Duration> {
        self.arrivals.peek()
    }

    fn take(&mut self) -> (Request, Tag) {
        let sale = self.weather.cycle_at(self.arrivals.peek().unwrap_or_default());
        self.arrivals.advance();
        let legs = self.festivals.legs(sale, &mut self.rng);
        (Operation::Book(Book { key: fresh_key(&mut self.keys), legs, ..Book::default() }).into(), "sale".into())
    }
}
