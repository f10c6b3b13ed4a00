//! The traffic that every workload has: bookings, what follows them, and availability reads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::{Amend, Assurance, Book, Consistency, Operation, ReadBooking, ReadPool, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::catalogue::{Pool, Product, Travelers};
use super::stock::Stock;
use crate::source::{Source, Tag};

pub const CANCELLED_SHARE: f64 = 0.12;
/// Looked up again, which lets a checker compare bookings with their outcomes.
pub const LOOKED_UP_SHARE: f64 = 0.02;
pub const FOLLOW_UP_AFTER: Duration = Duration::from_secs(1);

/// Random UUIDs. Unlike the traffic they differ from run to run, or a second run would only repeat the first's keys.
pub fn fresh_key(keys: &mut Rng) -> String {
    uuid::Builder::from_random_bytes(keys.u128(..).to_le_bytes()).into_uuid().to_string()
}

pub fn cancel(keys: &mut Rng, partition: &str, booking: String) -> Request {
    Operation::Cancel(Amend { key: fresh_key(keys), partition: partition.into(), booking, legs: None }).into()
}

pub struct Bookings {
    pub arrivals: Arrivals,
    pub length: Duration,
    pub travelers: Travelers,
    pub rng: Rng,
    pub keys: Rng,
    pub stock: Arc<Stock>,
    /// By pool: whether the hotel is moving its rooms.
    pub moving: Arc<[bool]>,
    pub overlap_share: f64,
    pub follow_ups: VecDeque<(Duration, Request, Tag)>,
}

impl Bookings {
    fn book(&mut self, due: Duration) -> (Request, Tag) {
        let trip = self.travelers.next_trip();
        let (legs, key) = (self.stock.legs(&trip), fresh_key(&mut self.keys));
        self.plan_follow_up(due + FOLLOW_UP_AFTER, trip.partition(), &key);

        let traveler = Some(format!("t-{}", self.rng.u32(..10_000_000)));
        let book = Operation::Book(Book { key, traveler, legs, ..Book::default() });
        let assurance = (self.rng.f64() < self.overlap_share).then_some(Assurance::Overlap);
        let moving = trip.product != Product::Single
            && trip.stay.is_some_and(|stay| stay.pools().any(|pool| self.moving[pool.0]));
        (Request { assurance, ..book.into() }, if moving { "moving" } else { trip.product.tag() }.into())
    }

    fn plan_follow_up(&mut self, due: Duration, partition: &str, booking: &str) {
        let (request, tag) = match self.rng.f64() {
            _ if due > self.length => return,
            lot if lot < CANCELLED_SHARE => (cancel(&mut self.keys, partition, booking.into()), "cancel"),
            lot if lot < CANCELLED_SHARE + LOOKED_UP_SHARE => {
                let read =
                    ReadBooking { partition: partition.into(), booking: booking.into(), ..ReadBooking::default() };
                (Operation::ReadBooking(read).into(), "read-booking")
            }
            _ => return,
        };
        self.follow_ups.push_back((due, request, tag.into()));
    }
}

impl Source for Bookings {
    fn due(&self) -> Option<Duration> {
        self.follow_ups.front().map(|(due, ..)| *due).into_iter().chain(self.arrivals.peek()).min()
    }

    fn take(&mut self) -> (Request, Tag) {
        let arrival = self.arrivals.peek().unwrap_or(Duration::MAX);
        if let Some((_, request, tag)) = self.follow_ups.pop_front_if(|(due, ..)| *due <= arrival) {
            return (request, tag);
        }
        self.arrivals.advance();
        self.book(arrival)
    }
}

/// Draws a read.
pub type Questions = Arc<dyn Fn(&mut Rng) -> Operation + Send + Sync>;

/// Reads of these pools, if there are any.
pub fn pool_reads(stock: Arc<Stock>, choices: Vec<(Pool, Product)>) -> Option<Questions> {
    let has_any = !choices.is_empty();
    let draw = move |rng: &mut Rng| {
        let (pool, product) = choices[rng.usize(..choices.len())];
        Operation::ReadPool(ReadPool {
            partition: product.partition(pool.ledger()).into(),
            ledger: pool.ledger().name().into(),
            pool: stock.name(pool, rng.u32(..)).clone(),
            counts: true,
        })
    };
    has_any.then(|| Arc::new(draw) as Questions)
}

pub struct Reads {
    pub arrivals: Arrivals,
    pub rng: Rng,
    pub questions: Questions,
    pub local_share: f64,
    /// For linearizable reads, and for local ones.
    pub tags: [&'static str; 2],
}

impl Source for Reads {
    fn due(&self) -> Option<Duration> {
        self.arrivals.peek()
    }

    fn take(&mut self) -> (Request, Tag) {
        self.arrivals.advance();
        let read = (self.questions)(&mut self.rng);
        let local = self.rng.f64() < self.local_share;
        (
            Request { consistency: local.then_some(Consistency::Local), ..read.into() },
            self.tags[usize::from(local)].into(),
        )
    }
}
