//! Turns a workload's name, rate and seed into the stock that it needs and the lanes that send it.

mod arrivals;
mod catalogue;
mod combinations;
mod floods;
mod holiday;
mod hot;
mod mix;
mod moves;
mod pools;
mod rush;
mod sale;
mod stock;
mod trips;
mod weather;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use crate::args::{Shape, Workload};
pub use crate::cast::{Cast, LEDGERS};
use crate::report::Coverage;
use crate::source::{Lane, Route, Source};
use arrivals::{Arrivals, Profile, portions};
use catalogue::{Ledger, NAMED_CITIES, Pool, Travelers};
use combinations::{Placement, Tourists, Tours};
use floods::{Flood, FloodPools};
use holiday::{Bookings, Questions, Reads, pool_reads};
use hot::{Fight, HotCity};
pub use mix::{Combination, Mix};
use moves::{MOVED_POOLS, Moves};
pub use pools::Pools;
use rush::{Crowd, Festivals, Holidays};
use sale::{Guests, Regulars};
use stock::{Demand, Stock};
use trips::{Habits, Trips, Wishes};
use weather::Weather;

pub const PARTITIONS: [&str; 2] = ["air+hotel", "hotel+rail"];
const HOT_RATE_DEFAULT: f64 = 4_000.0;
const FLOOD_PER_BOOKING_DEFAULT: f64 = 4.0;
const GIANTS_RATE_DEFAULT: f64 = 200.0;
/// Each keeps a lane, and the gateway's task that serves its stream, below half of a core.
const BOOKINGS_PER_LANE_MAX: f64 = 10_000.0;
/// Bursts and follow-ups bring a lane several times its mean.
const TRIPS_PER_LANE_MAX: f64 = BOOKINGS_PER_LANE_MAX / 2.0;
const READS_PER_LANE_MAX: f64 = 30_000.0;
const FLOOD_PER_LANE_MAX: f64 = 30_000.0;
const GIANTS_PER_LANE_MAX: f64 = 200.0;
/// In `moves`: how often the hotel moves rooms, and of how many pools.
const LARGE_MOVES: (Duration, usize) = (Duration::from_millis(100), 32);
/// In `rush`: the cities of all generators together, each with 2,016 pools.
const RUSH_CITIES: usize = 240;
const RUSH_MOVES_PER_BOOKING: f64 = 0.012;
const RUSH_POOLS_PER_MOVE: usize = 2;
/// In `rush`: the weights of regions in the order of their names, and of generators in the order of their numbers.
const RUSH_WEIGHTS: [u64; 5] = [10, 18, 27, 30, 15];
const GUESTS_PER_BOOKING_DEFAULT: f64 = 7.0;
/// In `combinations`: the shares of the largest marketplaces, and that of all others together.
const LARGEST_SHARES: [f64; 3] = [0.68, 0.16, 0.07];
const TAIL_SHARE: f64 = 0.09;

pub struct Plan {
    pub lanes: Vec<Lane>,
    pub pools: Pools,
    /// By tag. Only `combinations` has any.
    pub coverage: BTreeMap<String, Coverage>,
}

struct Planner<'a> {
    shape: &'a Shape,
    origin_weights: Vec<u64>,
    generator_weights: Vec<u64>,
    profile: Profile,
    length: Duration,
    rng: Rng,
    keys: Rng,
    lanes: Vec<Lane>,
    pools: Pools,
}

impl Plan {
    /// A workload of three ledgers. `run` is unique to this run. It is part of every pool's name, and decides the keys.
    pub fn new(workload: Workload, shape: &Shape, regions: usize, run: u32) -> Plan {
        let weights: &[u64] = if workload == Workload::Rush { &RUSH_WEIGHTS } else { &[1] };
        let mut planner = Planner::new(shape, weights.iter().copied().cycle().take(regions).collect(), weights, run);
        let stock = match workload {
            Workload::Rush => planner.add_rush(),
            Workload::FlashSale => planner.add_sale(),
            Workload::Checkout => planner.add_holidays(Habits::CHECKOUT, |holidays| holidays),
            Workload::Combinations => panic!("combinations needs a mix"),
            _ => planner.add_holiday(workload),
        };
        let read_rate = shape.rate * shape.reads_per_booking;
        planner.add_pool_reads(Route::Gateways, read_rate * (1.0 - shape.validator_reads), &stock);
        planner.add_pool_reads(Route::HotelValidators, read_rate * shape.validator_reads, &stock);
        planner.pools.ample = stock.groups();
        if matches!(workload, Workload::Flood | Workload::Giants) {
            planner.add_flood(workload == Workload::Giants);
        }
        Plan {
            lanes: planner.lanes.into_iter().map(|lane| shape.ledgers.lane(lane)).collect(),
            pools: planner.pools,
            coverage: BTreeMap::new(),
        }
    }

    /// The workload `combinations`. Each origin has the number of its marketplace, where 0 is the largest.
    pub fn of_mix(mix: Mix, shape: &Shape, marketplaces: &[usize], run: u32) -> Plan {
        let mut planner = Planner::new(shape, market_shares(marketplaces), &[1], run);
        let coverage = planner.add_tours(mix.into());
        Plan { lanes: planner.lanes, pools: planner.pools, coverage }
    }
}

/// Each origin's weight. A marketplace's share is divided evenly among its origins, and the tail's falls with the rank.
fn market_shares(marketplaces: &[usize]) -> Vec<u64> {
    let in_tail = |number: usize| (number as f64).powi(-2);
    let tail: f64 = (LARGEST_SHARES.len()..=marketplaces.iter().copied().max().unwrap_or(0)).map(in_tail).sum();
    let weight = |&number: &usize| {
        let share = LARGEST_SHARES.get(number).copied().unwrap_or_else(|| TAIL_SHARE * in_tail(number) / tail);
        (1e9 * share) as u64 / marketplaces.iter().filter(|&&other| other == number).count() as u64
    };
    marketplaces.iter().map(weight).collect()
}

impl<'a> Planner<'a> {
    /// The weights of generators are repeated as needed.
    fn new(shape: &'a Shape, origin_weights: Vec<u64>, generator_weights: &[u64], run: u32) -> Planner<'a> {
        Planner {
            shape,
            origin_weights,
            generator_weights: generator_weights.iter().copied().cycle().take(shape.generator.1 as usize).collect(),
            profile: Profile::even(),
            length: Duration::from_secs_f64(shape.seconds),
            rng: Rng::with_seed(shape.seed ^ u64::from(shape.generator.0 - 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            keys: Rng::with_seed(run.into()),
            lanes: Vec::new(),
            pools: Pools::new(format!("{run:08x}"), shape.ledgers.clone()),
        }
    }

    fn own_rate(&self, rate: f64) -> f64 {
        let weights = &self.generator_weights;
        rate * weights[self.shape.generator.0 as usize - 1] as f64 / weights.iter().sum::<u64>() as f64
    }

    /// As many lanes at each origin as the busiest needs.
    fn lanes_for(&self, rate: f64, lane_rate_max: f64) -> usize {
        let weights = &self.origin_weights;
        let (most, all) = (weights.iter().max().map_or(1.0, |&most| most as f64), weights.iter().sum::<u64>() as f64);
        weights.len() * (self.own_rate(rate) * most / all / lane_rate_max).ceil() as usize
    }

    fn total(&self, rate: f64) -> u64 {
        (self.own_rate(rate) * self.shape.seconds).round() as u64
    }

    /// How many of these operations each lane sends.
    fn portions(&self, total: u64, lanes: usize) -> Vec<u64> {
        portions(total, &Vec::from_iter(self.origin_weights.iter().copied().cycle().take(lanes)))
    }

    fn arrivals(&mut self, count: u64) -> Arrivals {
        Arrivals::new(self.rng.fork(), count, self.length, self.profile.clone())
    }

    /// Each lane's trips, and the stock that they need.
    fn rehearse(&mut self, trips: Vec<u64>, cities: usize) -> (Vec<(Travelers, u64)>, Arc<Stock>) {
        let sequences: Vec<_> =
            trips.into_iter().map(|trips| (Travelers::new(self.rng.fork(), cities), trips)).collect();
        let stock = Arc::new(Stock::new(Demand::of(&sequences), self.pools.run()));
        (sequences, stock)
    }

    /// Adds the writes of `holiday` or a variant, and returns their ample stock.
    fn add_holiday(&mut self, workload: Workload) -> Arc<Stock> {
        let Shape { rate, hot_rate, .. } = *self.shape;
        let hot_rate = match workload {
            Workload::HotCity => hot_rate.unwrap_or(HOT_RATE_DEFAULT.min(rate / 2.0)).min(rate),
            _ => 0.0,
        };
        let trips = self.portions(self.total(rate - hot_rate), self.lanes_for(rate, BOOKINGS_PER_LANE_MAX));
        let (sequences, stock) = self.rehearse(trips, NAMED_CITIES);
        let moved = stock.busiest_rooms(if workload == Workload::Moves { MOVED_POOLS } else { 0 });
        self.add_bookings(sequences, &stock, &moved);
        if hot_rate > 0.0 {
            let city = HotCity::new(self.pools.run());
            self.pools.scarce.extend(city.groups());
            self.add_fight(&city, hot_rate);
        }
        self.add_moves(&stock, &moved, LARGE_MOVES);
        stock
    }

    /// The same for `rush`. Reads that are added afterwards follow its bursts.
    fn add_rush(&mut self) -> Arc<Stock> {
        let (Shape { rate, seed, generator, .. }, length) = (self.shape.clone(), self.length);
        let weather = Weather::new(seed, length);
        self.profile = weather.trips.clone();
        let lanes = self.lanes_for(rate, TRIPS_PER_LANE_MAX);
        let guests = self.total(rate * weather.sale_share);
        let trips = self.portions(self.total(rate) - guests, lanes);
        let cities = RUSH_CITIES.div_ceil(generator.1 as usize).max(NAMED_CITIES);
        let (sequences, stock) = self.rehearse(trips, cities);
        let festivals = self.add_festivals(weather.sale_count, guests);
        for (nth, ((travelers, trips), guests)) in sequences.into_iter().zip(self.portions(guests, lanes)).enumerate() {
            let holidays = Holidays { travelers, stock: stock.clone(), weather: Some(weather.clone()) };
            self.add_trips(nth, Route::Gateways, trips, Habits::USUAL, holidays);
            let arrivals = Arrivals::new(self.rng.fork(), guests, length, weather.sales.clone());
            let (festivals, weather) = (festivals.clone(), weather.clone());
            let crowd = Crowd { festivals, weather, arrivals, rng: self.rng.fork(), keys: self.keys.fork() };
            self.lanes[nth].sources.push(Box::new(crowd));
        }
        let every = Duration::from_secs_f64(1.0 / self.own_rate(rate * RUSH_MOVES_PER_BOOKING));
        self.add_moves(&stock, &stock.busiest_rooms(MOVED_POOLS), (every, RUSH_POOLS_PER_MOVE));
        stock
    }

    /// The same for `flash-sale`. The crowd has streams of its own.
    fn add_sale(&mut self) -> Arc<Stock> {
        let (length, rate) =
            (self.length, self.shape.sale_rate.unwrap_or(GUESTS_PER_BOOKING_DEFAULT * self.shape.rate));
        let stock = self.add_holidays(Habits::USUAL, |holidays| Regulars { holidays, length });
        let (guests, lanes) = (self.total(rate / 3.0), self.lanes_for(rate, TRIPS_PER_LANE_MAX));
        let festivals = self.add_festivals(1, guests);
        let usual = std::mem::replace(&mut self.profile, sale::middle_third());
        for (nth, count) in self.portions(guests, lanes).into_iter().enumerate() {
            let guests = Guests { festivals: festivals.clone(), rng: self.rng.fork() };
            self.add_trips(nth, Route::Crowd, count, Habits::CROWD, guests);
        }
        self.profile = usual;
        stock
    }

    fn add_festivals(&mut self, sales: usize, guests: u64) -> Festivals {
        let festivals = Festivals { run: self.pools.run().into(), sales };
        self.pools.scarce.extend(festivals.groups(guests));
        festivals
    }

    /// Adds the trips of `holiday` for travelers with these habits, and returns their stock.
    fn add_holidays<W: Wishes + 'static>(&mut self, habits: Habits, wishes: impl Fn(Holidays) -> W) -> Arc<Stock> {
        let trips = self.portions(self.total(self.shape.rate), self.lanes_for(self.shape.rate, TRIPS_PER_LANE_MAX));
        let (sequences, stock) = self.rehearse(trips, NAMED_CITIES);
        for (nth, (travelers, count)) in sequences.into_iter().enumerate() {
            let holidays = Holidays { travelers, stock: stock.clone(), weather: None };
            self.add_trips(nth, Route::Gateways, count, habits, wishes(holidays));
        }
        stock
    }

    /// Adds all of `combinations`. A tour that the network can't serve is left out, with its searches.
    fn add_tours(&mut self, mix: Arc<Mix>) -> BTreeMap<String, Coverage> {
        let (rate, total) = (self.shape.rate, self.total(self.shape.rate));
        let counts = self.portions(total, self.lanes_for(rate, TRIPS_PER_LANE_MAX));
        let sequence = |count| (Tours::new(mix.clone(), total, self.rng.fork()), count);
        let mut sequences = Vec::from_iter(counts.into_iter().map(sequence));
        let placement = Arc::new(Placement::rehearse(mix, &mut sequences, self.pools.run()));
        let served: u64 = sequences.iter().map(|(_, count)| count).sum();
        for (nth, (tours, count)) in sequences.into_iter().enumerate() {
            self.add_trips(
                nth,
                Route::Gateways,
                count,
                Habits::USUAL,
                Tourists { tours, placement: placement.clone() },
            );
        }
        self.pools.shared = placement.groups();
        let coverage = placement.coverage();
        let read_rate = rate * self.shape.reads_per_booking * served as f64 / total.max(1) as f64;
        self.add_reads(
            Route::Gateways,
            read_rate,
            Arc::new(move |rng| placement.search(rng)),
            ["search", "search-local"],
        );
        coverage
    }

    fn add_trips(&mut self, nth: usize, route: Route, count: u64, habits: Habits, wishes: impl Wishes + 'static) {
        let trips = Trips {
            arrivals: self.arrivals(count),
            length: self.length,
            wishes,
            habits,
            rng: self.rng.fork(),
            keys: self.keys.fork(),
            overlap_share: self.shape.overlap,
            agenda: Default::default(),
        };
        self.add_lane(nth, route, trips);
    }

    fn add_lane(&mut self, nth: usize, route: Route, source: impl Source + 'static) {
        self.lanes.push(Lane { origin: nth % self.origin_weights.len(), route, sources: vec![Box::new(source)] });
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

    fn add_flood(&mut self, largest: bool) {
        let pools = FloodPools::new(self.pools.run());
        self.pools.ample.extend(pools.groups());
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

    fn add_pool_reads(&mut self, route: Route, rate: f64, stock: &Arc<Stock>) {
        let at_gateways = route == Route::Gateways;
        let servable = stock.samples().iter().filter(|(pool, _)| at_gateways || pool.ledger() == Ledger::Hotel);
        let tags = if at_gateways { ["read", "read-local"] } else { ["validator-read", "validator-local"] };
        if let Some(questions) = pool_reads(stock.clone(), servable.copied().collect()) {
            self.add_reads(route, rate, questions, tags);
        }
    }

    fn add_reads(&mut self, route: Route, rate: f64, questions: Questions, tags: [&'static str; 2]) {
        for (nth, count) in
            self.portions(self.total(rate), self.lanes_for(rate, READS_PER_LANE_MAX)).into_iter().enumerate()
        {
            let (arrivals, rng, questions) = (self.arrivals(count), self.rng.fork(), questions.clone());
            self.add_lane(
                nth,
                route.clone(),
                Reads { arrivals, rng, questions, local_share: self.shape.local_reads, tags },
            );
        }
    }
}
