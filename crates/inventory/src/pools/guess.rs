//! Guesses at the work that a block of rules 2 counted, on a replica whose snapshot lacks some of the effects behind it.
//!
//! See `older/guessing.rs`.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A rate is in units of work for this many lookups.
const RATE_LOOKUPS: u128 = 1 << 20;

/// One side's lookups of a pool's unsettled effects.
#[derive(Default)]
pub struct Lookups {
    count: AtomicU64,
    /// Whether the block being executed has some unsettled ones that are no later than its last snapshot.
    pub are_doubtful: bool,
    pub skips_inferred: bool,
    /// Whether an order to revoke has looked at a pruned pool in the block being executed.
    pub met_pruned: bool,
    pub pruned_seem_booked: Option<bool>,
}

impl Lookups {
    pub fn note(&self) {
        self.count.fetch_add(self.are_doubtful.into(), Relaxed);
    }

    /// Grows with each lookup that a restored replica may count otherwise.
    pub fn doubtful(&self) -> u64 {
        self.count.load(Relaxed)
    }
}

/// What is added for the effects that are missing.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guess {
    /// As 0.2.0 counts after a restore.
    pub skips_inferred: bool,
    /// What orders to revoke find in pruned pools, in place of what this replica still has in memory.
    pub pruned_seem_booked: Option<bool>,
    /// The rate for each author's doubtful lookups, in the order of their first batches. One that is absent is 0.
    rates: Vec<u64>,
    /// The operations at which just enough is added to put them off. No rate may fit an author whose pools differ.
    pub cuts: BTreeSet<usize>,
}

impl Guess {
    pub fn without_inferred() -> Guess {
        Guess { skips_inferred: true, ..Guess::default() }
    }

    pub fn of_pruned(seem_booked: bool) -> Guess {
        Guess { pruned_seem_booked: Some(seem_booked), ..Guess::default() }
    }

    pub fn work(&self, author: usize, lookups: u64) -> u64 {
        (u128::from(self.rates.get(author).copied().unwrap_or(0)) * u128::from(lookups) / RATE_LOOKUPS) as u64
    }

    /// The least rate at which an author's lookups add this much `more`.
    pub fn rate_for(&self, author: usize, lookups: u64, more: u64) -> u64 {
        (u128::from(self.work(author, lookups) + more) * RATE_LOOKUPS).div_ceil(lookups.into()) as u64
    }

    pub fn with_rate(&self, author: usize, rate: u64) -> Guess {
        let mut guess = self.clone();
        guess.rates.resize(self.rates.len().max(author + 1), 0);
        guess.rates[author] = rate;
        guess
    }

    pub fn with_cut(&self, operation: usize) -> Guess {
        let mut guess = self.clone();
        guess.cuts.insert(operation);
        guess
    }
}
