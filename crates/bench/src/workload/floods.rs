//! Traffic that is meant to harm the rest: far too many bookings in one partition, or the dearest bundles allowed.

use std::sync::Arc;
use std::time::Duration;

use chimera_ops::limits::{LEGS_MAX, OPTIONS_PER_LEG_MAX, POOLS_PER_OPTION_MAX, UNITS_PER_LEG_MAX, UNITS_PER_POOL_MAX};
use chimera_ops::{Book, Leg, LegOption, Operation, Request};
use fastrand::Rng;

use super::arrivals::Arrivals;
use super::holiday::fresh_key;
use super::stock::PoolGroup;
use crate::source::{Source, Tag};

const PARTITION: &str = "air+hotel";
const LEDGERS: [&str; 2] = ["air", "hotel"];
/// Of each ledger. An ordinary flood can take 65 million units before they are sold out.
const POOLS: usize = OPTIONS_PER_LEG_MAX * POOLS_PER_OPTION_MAX;

/// A flood's own pools, which both ledgers have. Their names are short, so that the most fit in an operation.
#[derive(Clone)]
pub struct FloodPools {
    ample: Arc<[String]>,
    /// It has one unit.
    scant: String,
}

impl FloodPools {
    pub fn new(run: &str) -> FloodPools {
        let ample = (0..POOLS).map(|number| format!("{run}/flood/{number:03}")).collect();
        FloodPools { ample, scant: format!("{run}/flood/few") }
    }

    pub fn groups(&self) -> impl Iterator<Item = PoolGroup> {
        let group = |ledger, size, pools| PoolGroup::new(ledger, PARTITION, size, pools);
        let both = move |ledger| {
            [group(ledger, UNITS_PER_POOL_MAX as u32, self.ample.to_vec()), group(ledger, 1, vec![self.scant.clone()])]
        };
        LEDGERS.into_iter().flat_map(both)
    }

    fn ordinary(&self, rng: &mut Rng) -> Vec<Leg> {
        let leg = |ledger: &str| {
            let pools = vec![self.ample[rng.usize(..POOLS)].clone()];
            Leg { ledger: ledger.into(), pools, count: Some(1), ..Leg::default() }
        };
        LEDGERS.map(leg).into()
    }

    /// Every limit is reached. Each option fails only at its last pool, which is short of units, but for each leg's last
    /// option. The last leg fails altogether, so all is tried, taken back, and there for the next.
    fn largest(&self) -> Vec<Leg> {
        let option = |leg: usize, (index, pools): (usize, &[String])| {
            let mut pools = pools.to_vec();
            if index + 1 < OPTIONS_PER_LEG_MAX || leg + 1 == LEGS_MAX {
                pools[POOLS_PER_OPTION_MAX - 1].clone_from(&self.scant);
            }
            LegOption { pools, count: Some(UNITS_PER_LEG_MAX as u32), ..LegOption::default() }
        };
        let leg = |leg: usize| Leg {
            ledger: LEDGERS[leg % 2].into(),
            any_of: self.ample.chunks(POOLS_PER_OPTION_MAX).enumerate().map(|pools| option(leg, pools)).collect(),
            ..Leg::default()
        };
        (0..LEGS_MAX).map(leg).collect()
    }
}

pub struct Flood {
    pub pools: FloodPools,
    pub largest: bool,
    pub arrivals: Arrivals,
    pub rng: Rng,
    pub keys: Rng,
}

impl Source for Flood {
    fn due(&self) -> Option<Duration> {
        self.arrivals.peek()
    }

    fn take(&mut self) -> (Request, Tag) {
        self.arrivals.advance();
        let legs = if self.largest { self.pools.largest() } else { self.pools.ordinary(&mut self.rng) };
        (Operation::Book(Book { key: fresh_key(&mut self.keys), legs, ..Book::default() }).into(), "flood".into())
    }
}
