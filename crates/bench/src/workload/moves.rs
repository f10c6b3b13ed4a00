//! The hotel moves its busiest rooms back and forth between its two bundle partitions.

use std::time::Duration;

use chimera_ops::{Move, Operation, Request};
use fastrand::Rng;

use super::holiday::fresh_key;
use crate::source::{Source, Tag};

/// At 25,000 bookings a second, some thousands of bundles are in flight on this many pools.
pub const MOVED_POOLS: usize = 256;
/// Within the spare units of any pool, so that no bundle is refused for a move.
const ROOMS_PER_POOL: u32 = 8;

pub struct Moves {
    pub pools: Vec<String>,
    pub pools_per_move: usize,
    pub every: Duration,
    pub length: Duration,
    pub keys: Rng,
    pub made: u32,
}

impl Source for Moves {
    fn due(&self) -> Option<Duration> {
        Some(self.every * self.made).filter(|&due| due < self.length && !self.pools.is_empty())
    }

    fn take(&mut self) -> (Request, Tag) {
        let (made, groups) = (self.made as usize, self.pools.len().div_ceil(self.pools_per_move));
        self.made += 1;
        let (there, back) = ("hotel+rail".to_owned(), "air+hotel".to_owned());
        let (from, to) = if (made / groups).is_multiple_of(2) { (there, back) } else { (back, there) };
        let pools =
            self.pools.iter().skip(made % groups * self.pools_per_move).take(self.pools_per_move).cloned().collect();
        let (key, count) = (fresh_key(&mut self.keys), Some(ROOMS_PER_POOL));
        (
            Operation::Move(Move { key, ledger: "hotel".into(), pools, count, from, to, ..Move::default() }).into(),
            "move".into(),
        )
    }
}
