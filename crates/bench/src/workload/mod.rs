//! Turns a workload's name, rate and seed into the stock that it needs and the lanes that send it.

mod arrivals;
mod cast;
mod catalogue;
pub mod churn;
mod floods;
mod holiday;
mod hot;
mod moves;
mod stock;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::{Operation, ReadPool, Request};
use fastrand::Rng;

use crate::args::{Shape, Workload};
use crate::lane::{Lane, Source};
use crate::target::Route;
use arrivals::{Arrivals, portion};
pub use cast::Cast;
use catalogue::{Ledger, POOL_COUNT, Pool, Travelers};
use floods::{Flood, FloodPools};
use holiday::{Bookings, Reads};
use hot::{HotCity, Rush};
use moves::{MOVED_POOLS, Moves};
use stock::{Demand, Shelf, Stock};

pub const LEDGERS: [&str; 3] = ["air", "hotel", "rail"];
pub const PARTITIONS: [&str; 2] = ["air+hotel", "hotel+rail"];
const HOT_RATE_DEFAULT: f64 = 4_000.0;
const FLOOD_PER_BOOKING_DEFAULT: f64 = 4.0;
const GIANTS_RATE_DEFAULT: f64 = 200.0;
/// Each keeps a lane, and the gateway's task that serves its stream, below half of a core.
const BOOKINGS_PER_LANE_MAX: f64 = 10_000.0;
const READS_PER_LANE_MAX: f64 = 30_000.0;
const FLOOD_PER_LANE_MAX: f64 = 30_000.0;
const GIANTS_PER_LANE_MAX: f64 = 200.0;
const POOLS_PER_STOCKING: usize = 256;

pub struct Plan {
    pub lanes: Vec<Lane>,
    pub pools: Pools,
}

/// What a run stocks, and reads again when it is over.
pub struct Pools {
    run: String,
    pub cast: Cast,
    ample: Vec<Shelf>,
    scarce: Vec<Shelf>,
}

struct Planner<'a> {
    shape: &'a Shape,
    regions: usize,
    length: Duration,
    rng: Rng,
    keys: Rng,
    lanes: Vec<Lane>,
}

impl Plan {
    /// `run` is unique to this run. It is part of every pool's name, and decides the keys.
    pub fn new(workload: Workload, shape: &Shape, regions: usize, run: u32) -> Plan {
        let rng = Rng::with_seed(shape.seed ^ u64::from(shape.generator.0 - 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let (keys, run) = (Rng::with_seed(run.into()), format!("{run:08x}"));
        let length = Duration::from_secs_f64(shape.seconds);
        let mut planner = Planner { shape, regions, length, rng, keys, lanes: Vec::new() };

        let hot_rate = match workload {
            Workload::HotCity => shape.hot_rate.unwrap_or(HOT_RATE_DEFAULT.min(shape.rate / 2.0)).min(shape.rate),
            _ => 0.0,
        };
        let lanes = planner.lanes_for(shape.rate, BOOKINGS_PER_LANE_MAX);
        let trips = planner.portions(shape.rate - hot_rate, lanes);
        let sequences: Vec<_> = trips.into_iter().map(|trips| (Travelers::new(planner.rng.fork()), trips)).collect();
        let stock = Arc::new(Stock::new(Demand::of(&sequences), &run));
        let moved = stock.busiest_rooms(if workload == Workload::Moves { MOVED_POOLS } else { 0 });
        planner.add_bookings(sequences, &stock, &moved);

        let mut scarce = Vec::new();
        if hot_rate > 0.0 {
            let city = HotCity::new(&run);
            scarce.extend(city.shelves());
            planner.add_rush(&city, hot_rate);
        }
        if !moved.is_empty() {
            planner.add_moves(moved.iter().map(|&pool| stock.name(pool, 0).clone()).collect());
        }
        let read_rate = shape.rate * shape.reads_per_booking;
        planner.add_reads(Route::Gateways, read_rate * (1.0 - shape.validator_reads), &stock);
        planner.add_reads(Route::HotelValidators, read_rate * shape.validator_reads, &stock);
        let mut ample = stock.shelves();
        if matches!(workload, Workload::Flood | Workload::Giants) {
            let pools = FloodPools::new(&run);
            ample.extend(pools.shelves());
            planner.add_flood(&pools, workload == Workload::Giants);
        }
        let lanes = planner.lanes.into_iter().map(|lane| shape.ledgers.lane(lane)).collect();
        Plan { lanes, pools: Pools { run, cast: shape.ledgers.clone(), ample, scarce } }
    }
}

impl Planner<'_> {
    fn own_rate(&self, rate: f64) -> f64 {
        rate / f64::from(self.shape.generator.1)
    }

    fn lanes_for(&self, rate: f64, lane_rate_max: f64) -> usize {
        self.regions * (self.own_rate(rate) / self.regions as f64 / lane_rate_max).ceil() as usize
    }

    /// How many operations each lane sends.
    fn portions(&self, rate: f64, lanes: usize) -> Vec<u64> {
        let total = (self.own_rate(rate) * self.shape.seconds).round() as u64;
        (0..lanes).map(|lane| portion(total, lane, lanes)).collect()
    }

    fn arrivals(&mut self, count: u64) -> Arrivals {
        Arrivals::new(self.rng.fork(), count, self.length)
    }

    fn add_lane(&mut self, nth: usize, route: Route, source: impl Source + 'static) {
        self.lanes.push(Lane { region: nth % self.regions, route, sources: vec![Box::new(source)] });
    }

    fn add_bookings(&mut self, sequences: Vec<(Travelers, u64)>, stock: &Arc<Stock>, moved: &[Pool]) {
        let moving: Arc<[bool]> = (0..POOL_COUNT).map(|index| moved.contains(&Pool(index))).collect();
        for (nth, (travelers, trips)) in sequences.into_iter().enumerate() {
            let bookings = Bookings {
                arrivals: self.arrivals(trips),
                length: self.length,
                travelers,
                rng: self.rng.fork(),
                keys: self.keys.fork(),
                stock: stock.clone(),
                moving: moving.clone(),
                overlap_share: self.shape.overlap,
                follow_ups: VecDeque::new(),
            };
            self.add_lane(nth, Route::Gateways, bookings);
        }
    }

    /// Joins the lanes so far, which are those of the bookings.
    fn add_rush(&mut self, city: &HotCity, rate: f64) {
        for (nth, count) in self.portions(rate, self.lanes.len()).into_iter().enumerate() {
            let (arrivals, rng, keys) = (self.arrivals(count), self.rng.fork(), self.keys.fork());
            let rush = Rush { city: city.clone(), arrivals, length: self.length, rng, keys, winners: VecDeque::new() };
            self.lanes[nth].sources.push(Box::new(rush));
        }
    }

    fn add_flood(&mut self, pools: &FloodPools, largest: bool) {
        let (usual, lane_rate_max) = match largest {
            true => (GIANTS_RATE_DEFAULT, GIANTS_PER_LANE_MAX),
            false => (FLOOD_PER_BOOKING_DEFAULT * self.shape.rate, FLOOD_PER_LANE_MAX),
        };
        let rate = self.shape.flood_rate.unwrap_or(usual);
        for (nth, count) in self.portions(rate, self.lanes_for(rate, lane_rate_max)).into_iter().enumerate() {
            let (arrivals, rng, keys) = (self.arrivals(count), self.rng.fork(), self.keys.fork());
            self.add_lane(nth, Route::Flood, Flood { pools: pools.clone(), largest, arrivals, rng, keys });
        }
    }

    fn add_moves(&mut self, pools: Vec<String>) {
        let moves = Moves { pools, length: self.length, keys: self.keys.fork(), made: 0 };
        self.add_lane(0, Route::Operator("hotel".into()), moves);
    }

    fn add_reads(&mut self, route: Route, rate: f64, stock: &Arc<Stock>) {
        let at_gateways = route == Route::Gateways;
        let servable = stock.samples().iter().filter(|(pool, _)| at_gateways || pool.ledger() == Ledger::Hotel);
        let choices: Arc<[_]> = servable.copied().collect();
        for (nth, count) in self.portions(rate, self.lanes_for(rate, READS_PER_LANE_MAX)).into_iter().enumerate() {
            let reads = Reads {
                arrivals: self.arrivals(count),
                rng: self.rng.fork(),
                stock: stock.clone(),
                choices: choices.clone(),
                local_share: self.shape.local_reads,
                tags: if at_gateways { ["read", "read-local"] } else { ["validator-read", "validator-local"] },
            };
            self.add_lane(nth, route.clone(), reads);
        }
    }
}

impl Pools {
    pub fn run(&self) -> &str {
        &self.run
    }

    /// The operations with which a ledger's operator stocks its part.
    pub fn stocking(&self, ledger: &str) -> Vec<Request> {
        let shelves = self.ample.iter().chain(&self.scarce).filter(|shelf| shelf.ledger == ledger);
        let parts = shelves.flat_map(|shelf| shelf.pools.chunks(POOLS_PER_STOCKING).map(move |pools| (shelf, pools)));
        let stock = |(number, (shelf, pools)): (usize, (&Shelf, &[String]))| chimera_ops::Stock {
            key: format!("stock-{}-{number}", self.run),
            ledger: ledger.into(),
            pool: None,
            pools: pools.to_vec(),
            units: format!("{}-{}", shelf.first, shelf.first + shelf.size - 1),
            partition: shelf.partition.into(),
        };
        parts.enumerate().map(stock).map(|stock| self.cast.request(Operation::Stock(stock).into())).collect()
    }

    /// A read of each pool in each of its partitions. Scarce pools list their units.
    pub fn audit(&self) -> impl Iterator<Item = Request> {
        let shelves =
            self.ample.iter().map(|shelf| (shelf, true)).chain(self.scarce.iter().map(|shelf| (shelf, false)));
        shelves.flat_map(move |(shelf, counts)| {
            shelf.pools.iter().cloned().map(move |pool| {
                let read = ReadPool { partition: shelf.partition.into(), ledger: shelf.ledger.into(), pool, counts };
                self.cast.request(Operation::ReadPool(read).into())
            })
        })
    }

    pub fn audit_length(&self) -> usize {
        self.ample.iter().chain(&self.scarce).map(|shelf| shelf.pools.len()).sum()
    }
}
