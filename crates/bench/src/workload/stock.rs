//! Works out from a rehearsal of the run which pools it needs, and how many units are ample for each.

use std::collections::BTreeMap;

use super::catalogue::{Ledger, Leg, Pool, Product, Travelers, Trip};

/// The first unit and the room that each product has in a pool, so that pools of like size are stocked together.
const SPANS: [(u32, u32); 3] = [(0, 28_672), (28_672, 28_672), (57_344, 8_192)];
/// No partition gets fewer units of a pool, which also leaves room for moves.
const UNITS_MIN: u32 = 32;
pub const SAMPLES_MAX: usize = 1 << 16;

/// The units that a run will want of each pool, by product.
pub struct Demand {
    units: Vec<[u64; 3]>,
    /// Pools as bookings meet them, for reads to choose from.
    samples: Vec<(Pool, Product)>,
}

impl Demand {
    /// Rehearses that many trips of each sequence, in parallel.
    pub fn of(sequences: &[(Travelers, u64)]) -> Demand {
        let samples_max = SAMPLES_MAX.div_ceil(sequences.len());
        let pools = sequences.iter().map(|(travelers, _)| travelers.pool_count()).max().unwrap_or(0);
        std::thread::scope(|scope| {
            let spawn =
                |(travelers, trips): (Travelers, u64)| scope.spawn(move || rehearse(travelers, trips, samples_max));
            let threads: Vec<_> = sequences.iter().cloned().map(spawn).collect();
            let mut total = Demand { units: vec![[0; 3]; pools], samples: Vec::new() };
            for part in threads.into_iter().map(|thread| thread.join().expect("a rehearsal does not panic")) {
                total
                    .units
                    .iter_mut()
                    .flatten()
                    .zip(part.units.iter().flatten())
                    .for_each(|(sum, units)| *sum += units);
                total.samples.extend(part.samples);
            }
            total
        })
    }
}

fn rehearse(mut travelers: Travelers, trips: u64, samples_max: usize) -> Demand {
    let mut demand = Demand { units: vec![[0; 3]; travelers.pool_count()], samples: Vec::new() };
    for trip in (0..trips).map(|_| travelers.next_trip()) {
        for (pool, count) in trip.legs().flat_map(|leg| leg.pools().map(move |pool| (pool, leg.count))) {
            demand.units[pool.0][trip.product as usize] += u64::from(count);
            if demand.samples.len() < samples_max {
                demand.samples.push((pool, trip.product));
            }
        }
    }
    demand
}

/// Pools that get the same units in the same partition.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PoolGroup {
    pub ledger: String,
    pub partition: String,
    pub first: u32,
    pub size: u32,
    pub pools: Vec<String>,
}

impl PoolGroup {
    /// With units from 0.
    pub fn new(ledger: &str, partition: &str, size: u32, pools: Vec<String>) -> PoolGroup {
        PoolGroup { ledger: ledger.into(), partition: partition.into(), first: 0, size, pools }
    }
}

/// Units for this demand, with a quarter to spare. There are few sizes, so that many pools are stocked together.
pub fn ample(demand: u32) -> u32 {
    (demand + demand / 4 + UNITS_MIN / 2).next_power_of_two().max(UNITS_MIN)
}

/// One run's pools.
pub struct Stock {
    demand: Demand,
    /// For each pool, the names of its wings: as many pools as it takes to hold its demand, and usually one.
    names: Vec<Vec<String>>,
}

impl Stock {
    pub fn new(demand: Demand, run: &str) -> Stock {
        let wings = |(index, units): (usize, &[u64; 3])| {
            let count = units.iter().zip(SPANS).map(|(units, (_, room))| units.div_ceil(u64::from(room) * 3 / 4)).max();
            (0..count.unwrap_or(0)).map(|wing| Pool(index).wing(run, wing)).collect()
        };
        Stock { names: demand.units.iter().enumerate().map(wings).collect(), demand }
    }

    /// Panics on a pool that the rehearsal did not meet.
    pub fn name(&self, pool: Pool, lot: u32) -> &String {
        let wings = &self.names[pool.0];
        &wings[lot as usize % wings.len()]
    }

    pub fn pool_count(&self) -> usize {
        self.names.len()
    }

    /// A trip's legs, with the pools of this run.
    pub fn legs(&self, trip: &Trip) -> Vec<chimera_ops::Leg> {
        let leg = |leg: Leg| chimera_ops::Leg {
            ledger: leg.ledger().name().into(),
            pools: leg.pools().map(|pool| self.name(pool, trip.lot).clone()).collect(),
            count: Some(leg.count.into()),
            ..Default::default()
        };
        trip.legs().map(leg).collect()
    }

    pub fn samples(&self) -> &[(Pool, Product)] {
        &self.demand.samples
    }

    /// The hotel pools that the fewer of trains and flights want most, if both do.
    pub fn busiest_rooms(&self, count: usize) -> Vec<Pool> {
        let wanted = |pool: &Pool| self.demand.units[pool.0][0].min(self.demand.units[pool.0][1]);
        let mut rooms: Vec<_> = (0..self.pool_count())
            .map(Pool)
            .filter(|pool| pool.ledger() == Ledger::Hotel && wanted(pool) > 0)
            .collect();
        rooms.sort_by_key(|pool| std::cmp::Reverse(wanted(pool)));
        rooms.truncate(count);
        rooms
    }

    pub fn groups(&self) -> Vec<PoolGroup> {
        let mut groups: BTreeMap<_, Vec<String>> = BTreeMap::new();
        for ((index, wings), units) in self.names.iter().enumerate().zip(&self.demand.units) {
            let ledger = Pool(index).ledger();
            for product in Product::ALL.into_iter().filter(|&product| units[product as usize] > 0) {
                let (first, room) = SPANS[product as usize];
                let each = (units[product as usize] / wings.len() as u64) as u32;
                let size = ample(each).min(room);
                groups
                    .entry((ledger.name(), product.partition(ledger), first, size))
                    .or_default()
                    .extend_from_slice(wings);
            }
        }
        let group = |((ledger, partition, first, size), pools)| PoolGroup {
            first,
            ..PoolGroup::new(ledger, partition, size, pools)
        };
        groups.into_iter().map(group).collect()
    }
}
