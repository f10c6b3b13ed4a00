//! The fight over one city's last rooms.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_ops::{Book, Leg, LegOption, Operation, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::holiday::{cancel, fresh_key};
use super::stock::PoolGroup;
use crate::source::{Source, Tag};

const PARTITION: &str = "hotel+rail";
const HOTELS: usize = 8;
const ROOMS_PER_HOTEL: u32 = 25;
/// More than the rooms, so that only rooms run out.
const SEATS: u32 = 400;
/// How long a winner keeps the room.
const KEPT_FOR: Duration = Duration::from_millis(500);
/// Nobody cancels this near the end, so that every room should end up sold.
const LAST_CALL: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct HotCity {
    train: String,
    hotels: Vec<String>,
}

impl HotCity {
    pub fn new(run: &str) -> HotCity {
        let hotels = (1..=HOTELS).map(|number| format!("{run}/Graz/Festival Inn {number}/Double/2027-07-14")).collect();
        HotCity { train: format!("{run}/MR 612 Wien-Graz/2027-07-14/2nd"), hotels }
    }

    pub fn groups(&self) -> [PoolGroup; 2] {
        let group = |ledger, size, pools| PoolGroup::new(ledger, PARTITION, size, pools);
        [group("rail", SEATS, vec![self.train.clone()]), group("hotel", ROOMS_PER_HOTEL, self.hotels.clone())]
    }
}

pub struct Fight {
    pub city: HotCity,
    pub arrivals: Arrivals,
    pub length: Duration,
    pub rng: Rng,
    pub keys: Rng,
    /// When each winner gives the room back.
    pub winners: VecDeque<(Duration, String)>,
}

impl Source for Fight {
    fn due(&self) -> Option<Duration> {
        self.winners.front().map(|(due, _)| *due).into_iter().chain(self.arrivals.peek()).min()
    }

    fn take(&mut self) -> (Request, Tag) {
        let arrival = self.arrivals.peek().unwrap_or(Duration::MAX);
        if let Some((_, booking)) = self.winners.pop_front_if(|(due, _)| *due <= arrival) {
            return (cancel(&mut self.keys, PARTITION, booking), "hot-cancel".into());
        }
        self.arrivals.advance();
        let option = |pool: &String| LegOption { pools: vec![pool.clone()], count: Some(1), ..LegOption::default() };
        let mut any_of: Vec<_> = self.city.hotels.iter().map(option).collect();
        self.rng.shuffle(&mut any_of);
        let legs = vec![
            Leg { ledger: "rail".into(), pools: vec![self.city.train.clone()], count: Some(1), ..Leg::default() },
            Leg { ledger: "hotel".into(), any_of, ..Leg::default() },
        ];
        (Operation::Book(Book { key: fresh_key(&mut self.keys), legs, ..Book::default() }).into(), "hot".into())
    }

    fn committed(&mut self, op: &Operation, at: Duration) {
        if let Operation::Book(book) = op
            && at + KEPT_FOR + LAST_CALL <= self.length
        {
            self.winners.push_back((at + KEPT_FOR, book.key.clone()));
        }
    }
}
