//! Turns a workload's name, rate and seed into the stock that it needs and the lanes that send it.

mod arrivals;
mod catalogue;
mod floods;
mod holiday;
mod hot;
mod moves;
mod rush;
mod stock;
mod weather;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chimera_ops::{Operation, ReadPool, Request};
use fastrand::Rng;

use crate::args::{Shape, Workload};
pub use crate::cast::{Cast, LEDGERS};
use crate::source::{Lane, Route, Source};
use arrivals::{Arrivals, Profile, portions};
use catalogue::{Ledger, NAMED_CITIES, Pool, Travelers};
use floods::{Flood, FloodPools};
use holiday::{Bookings, Reads};
use hot::{Fight, HotCity};
use moves::{MOVED_POOLS, Moves};
use rush::{Crowd, Festivals, Trips};
use stock::{Demand, PoolGroup, Stock};
use weather::Weather;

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
/// In `moves`: how often the hotel moves rooms, and of how many pools.
const LARGE_MOVES: (Duration, usize) = (Duration::from_millis(100), 32);
/// In `rush`: the cities of all generators together, each with 2,016 pools.
const RUSH_CITIES: usize = 240;
const RUSH_MOVES_PER_BOOKING: f64 = 0.012;
const RUSH_POOLS_PER_MOVE: usize = 2;
/// In `rush`: the weights of regions in the order of their names, and of generators in the order of their numbers.
const RUSH_WEIGHTS: [u64; 5] = [10, 18, 27, 30, 15];

pub struct Plan {
    pub lanes: Vec<Lane>,
    pub pools: Pools,
}

/// What a run stocks, and reads again when it is over.
pub struct Pools {
    run: String,
    pub cast: Cast,
    ample: Vec<PoolGroup>,
    scarce: Vec<PoolGroup>,
}

struct Planner<'a> {
    shape: &'a Shape,
    regions: usize,
    /// Of regions and of generators, repeated as needed.
    weights: &'static [u64],
    profile: Profile,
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
        let weights: &[u64] = if workload == Workload::Rush { &RUSH_WEIGHTS } else { &[1] };
        let profile = Profile::even();
        let mut planner = Planner { shape, regions, weights, profile, length, rng, keys, lanes: Vec::new() };
        let (stock, scarce) = match workload {
            Workload::Rush => planner.add_rush(&run),
            _ => planner.add_holiday(workload, &run),
        };
        let read_rate = shape.rate * shape.reads_per_booking;
        planner.add_reads(Route::Gateways, read_rate * (1.0 - shape.validator_reads), &stock);
        planner.add_reads(Route::HotelValidators, read_rate * shape.validator_reads, &stock);
        let mut ample = stock.groups();
        if matches!(workload, Workload::Flood | Workload::Giants) {
            let pools = FloodPools::new(&run);
            ample.extend(pools.groups());
            planner.add_flood(&pools, workload == Workload::Giants);
        }
        let lanes = planner.lanes.into_iter().map(|lane| shape.ledgers.lane(lane)).collect();
        Plan { lanes, pools: Pools { run, cast: shape.ledgers.clone(), ample, scarce } }
    }
}

impl Planner<'_> {
    fn weights(&self, count: usize) -> Vec<u64> {
        self.weights.iter().copied().cycle().take(count).collect()
    }

    fn own_rate(&self, rate: f64) -> f64 {
        let (nth, count) = self.shape.generator;
        let weights = self.weights(count as usize);
        rate * weights[nth as usize - 1] as f64 / weights.iter().sum::<u64>() as f64
    }

    /// As many lanes in each region as the busiest needs.
    fn lanes_for(&self, rate: f64, lane_rate_max: f64) -> usize {
        let weights = self.weights(self.regions);
        let (most, all) = (weights.iter().max().map_or(1.0, |&most| most as f64), weights.iter().sum::<u64>() as f64);
        self.regions * (self.own_rate(rate) * most / all / lane_rate_max).ceil() as usize
    }

    fn total(&self, rate: f64) -> u64 {
        (self.own_rate(rate) * self.shape.seconds).round() as u64
    }

    /// How many of these operations each lane sends.
    fn portions(&self, total: u64, lanes: usize) -> Vec<u64> {
        portions(total, &Vec::from_iter(self.weights(self.regions).into_iter().cycle().take(lanes)))
    }

    fn arrivals(&mut self, count: u64) -> Arrivals {
        Arrivals::new(self.rng.fork(), count, self.length, self.profile.clone())
    }

    /// Each lane's trips, and the stock that they need.
    fn rehearse(&mut self, trips: Vec<u64>, cities: usize, run: &str) -> (Vec<(Travelers, u64)>, Arc<Stock>) {
        let sequences: Vec<_> =
            trips.into_iter().map(|trips| (Travelers::new(self.rng.fork(), cities), trips)).collect();
        let stock = Arc::new(Stock::new(Demand::of(&sequences), run));
        (sequences, stock)
    }

    /// Adds the writes of `holiday` or a variant, and returns their ample and their scarce stock.
    fn add_holiday(&mut self, workload: Workload, run: &str) -> (Arc<Stock>, Vec<PoolGroup>) {
        let Shape { rate, hot_rate, .. } = *self.shape;
        let hot_rate = match workload {
            Workload::HotCity => hot_rate.unwrap_or(HOT_RATE_DEFAULT.min(rate / 2.0)).min(rate),
            _ => 0.0,
        };
        let trips = self.portions(self.total(rate - hot_rate), self.lanes_for(rate, BOOKINGS_PER_LANE_MAX));
        let (sequences, stock) = self.rehearse(trips, NAMED_CITIES, run);
        let moved = stock.busiest_rooms(if workload == Workload::Moves { MOVED_POOLS } else { 0 });
        self.add_bookings(sequences, &stock, &moved);
        let mut scarce = Vec::new();
        if hot_rate > 0.0 {
            let city = HotCity::new(run);
            scarce.extend(city.groups());
            self.add_fight(&city, hot_rate);
        }
        self.add_moves(&stock, &moved, LARGE_MOVES);
        (stock, scarce)
    }

    /// The same for `rush`. Reads that are added afterwards follow its bursts.
    fn add_rush(&mut self, run: &str) -> (Arc<Stock>, Vec<PoolGroup>) {
        let (Shape { rate, seed, overlap, generator, .. }, length) = (self.shape.clone(), self.length);
        let weather = Weather::new(seed, length);
        self.profile = weather.trips.clone();
        // Bursts and follow-ups bring a lane several times its mean.
        let lanes = self.lanes_for(rate, BOOKINGS_PER_LANE_MAX / 2.0);
        let guests = self.total(rate * weather.sale_share);
        let trips = self.portions(self.total(rate) - guests, lanes);
        let cities = RUSH_CITIES.div_ceil(generator.1 as usize).max(NAMED_CITIES);
        let (sequences, stock) = self.rehearse(trips, cities, run);
        let festivals = Festivals { run: run.into(), weather: weather.clone() };
        for (nth, ((travelers, trips), guests)) in sequences.into_iter().zip(self.portions(guests, lanes)).enumerate() {
            let trips = Trips {
                arrivals: self.arrivals(trips),
                length,
                weather: weather.clone(),
                travelers,
                rng: self.rng.fork(),
                keys: self.keys.fork(),
                stock: stock.clone(),
                overlap_share: overlap,
                agenda: Default::default(),
            };
            self.add_lane(nth, Route::Gateways, trips);
            let arrivals = Arrivals::new(self.rng.fork(), guests, length, weather.sales.clone());
            let crowd = Crowd { festivals: festivals.clone(), arrivals, rng: self.rng.fork(), keys: self.keys.fork() };
            self.lanes[nth].sources.push(Box::new(crowd));
        }
        let every = Duration::from_secs_f64(1.0 / self.own_rate(rate * RUSH_MOVES_PER_BOOKING));
        self.add_moves(&stock, &stock.busiest_rooms(MOVED_POOLS), (every, RUSH_POOLS_PER_MOVE));
        (stock, festivals.groups(guests).into())
    }

    fn add_lane(&mut self, nth: usize, route: Route, source: impl Source + 'static) {
        self.lanes.push(Lane { region: nth % self.regions, route, sources: vec![Box::new(source)] });
    }

    fn add_bookings(&mut self, sequences: Vec<(Travelers, u64)>, stock: &Arc<Stock>, moved: &[Pool]) {
        let moving: Arc<[bool]> = (0..stock.pool_count()).map(|index| moved.contains(&Pool(index))).collect();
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
    fn add_fight(&mut self, city: &HotCity, rate: f64) {
        for (nth, count) in self.portions(self.total(rate), self.lanes.len()).into_iter().enumerate() {
            let (arrivals, rng, keys) = (self.arrivals(count), self.rng.fork(), self.keys.fork());
            let fight =
                Fight { city: city.clone(), arrivals, length: self.length, rng, keys, winners: VecDeque::new() };
            self.lanes[nth].sources.push(Box::new(fight));
        }
    }

    fn add_flood(&mut self, pools: &FloodPools, largest: bool) {
        let (usual, lane_rate_max) = match largest {
            true => (GIANTS_RATE_DEFAULT, GIANTS_PER_LANE_MAX),
            false => (FLOOD_PER_BOOKING_DEFAULT * self.shape.rate, FLOOD_PER_LANE_MAX),
        };
        let rate = self.shape.flood_rate.unwrap_or(usual);
        for (nth, count) in self.portions(self.total(rate), self.lanes_for(rate, lane_rate_max)).into_iter().enumerate()
        {
            let (arrivals, rng, keys) = (self.arrivals(count), self.rng.fork(), self.keys.fork());
            self.add_lane(nth, Route::Flood, Flood { pools: pools.clone(), largest, arrivals, rng, keys });
        }
    }

    fn add_moves(&mut self, stock: &Stock, moved: &[Pool], (every, pools_per_move): (Duration, usize)) {
        if !moved.is_empty() {
            let pools = moved.iter().map(|&pool| stock.name(pool, 0).clone()).collect();
            let moves = Moves { pools, pools_per_move, every, length: self.length, keys: self.keys.fork(), made: 0 };
            self.add_lane(0, Route::Operator("hotel".into()), moves);
        }
    }

    fn add_reads(&mut self, route: Route, rate: f64, stock: &Arc<Stock>) {
        let at_gateways = route == Route::Gateways;
        let servable = stock.samples().iter().filter(|(pool, _)| at_gateways || pool.ledger() == Ledger::Hotel);
        let choices: Arc<[_]> = servable.copied().collect();
        for (nth, count) in
            self.portions(self.total(rate), self.lanes_for(rate, READS_PER_LANE_MAX)).into_iter().enumerate()
        {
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
        let groups = self.ample.iter().chain(&self.scarce).filter(|group| group.ledger == ledger);
        let parts = groups.flat_map(|group| group.pools.chunks(POOLS_PER_STOCKING).map(move |pools| (group, pools)));
        let stock = |(number, (group, pools)): (usize, (&PoolGroup, &[String]))| chimera_ops::Stock {
            key: format!("stock-{}-{number}", self.run),
            ledger: ledger.into(),
            pool: None,
            pools: pools.to_vec(),
            units: format!("{}-{}", group.first, group.first + group.size - 1),
            partition: group.partition.into(),
        };
        parts.enumerate().map(stock).map(|stock| self.cast.request(Operation::Stock(stock).into())).collect()
    }

    /// A read of each pool in each of its partitions. Scarce pools list their units.
    pub fn audit(&self) -> impl Iterator<Item = Request> {
        let groups = self.ample.iter().map(|group| (group, true)).chain(self.scarce.iter().map(|group| (group, false)));
        groups.flat_map(move |(group, counts)| {
            group.pools.iter().cloned().map(move |pool| {
                let read = ReadPool { partition: group.partition.into(), ledger: group.ledger.into(), pool, counts };
                self.cast.request(Operation::ReadPool(read).into())
            })
        })
    }

    pub fn audit_length(&self) -> usize {
        self.ample.iter().chain(&self.scarce).map(|group| group.pools.len()).sum()
    }
}
