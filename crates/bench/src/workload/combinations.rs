//! The tours and the stock of `combinations`, in which every pool is shared.
//!
//! A popular combination's partition is stocked for its own demand, and a base chain for all the rest. Each of those
//! *places* has its own span of unit numbers in all of a ledger's pools, so a booking's units tell whether they were pulled.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chimera_ops::limits::UNITS_PER_POOL_MAX;
use chimera_ops::{Hold, Operation, Outcome, Search};
use fastrand::Rng;

use super::catalogue::{Ledger, Leg, Pool, Travelers};
use super::mix::Mix;
use super::stock::{PoolGroup, SAMPLES_MAX, ample};
use super::trips::{Wish, Wishes};
use crate::report::Coverage;

/// Of each ledger, which then has 4,032 pools.
const CITIES: usize = 6;
/// Each pool has a copy for this many tours, so that the busiest holds its demand.
const TOURS_PER_WING_MAX: u64 = 200_000;

struct Tour {
    combination: usize,
    /// One for each of the combination's ledgers.
    legs: Vec<Leg>,
    wing: u64,
}

/// An endless sequence of tours that depends only on its seed.
#[derive(Clone)]
pub struct Tours {
    mix: Arc<Mix>,
    wings: u64,
    rng: Rng,
    travelers: Travelers,
}

impl Tours {
    /// One of the sequences of a run that has `total` tours.
    pub fn new(mix: Arc<Mix>, total: u64, mut rng: Rng) -> Tours {
        Tours { mix, wings: total.div_ceil(TOURS_PER_WING_MAX), travelers: Travelers::new(rng.fork(), CITIES), rng }
    }

    fn next(&mut self) -> Tour {
        let combination = self.mix.draw(&mut self.rng);
        let leg = |rank: &usize| self.travelers.next_leg(Ledger::ALL[rank % Ledger::ALL.len()]);
        let legs = self.mix.combinations[combination].ledgers.iter().map(leg).collect();
        Tour { combination, legs, wing: self.rng.u64(..self.wings) }
    }
}

/// A ledger's rank, and a combination's unless it is the base chain.
type Place = (usize, Option<usize>);

/// What a rehearsal of the tours has found.
pub struct Placement {
    mix: Arc<Mix>,
    run: String,
    /// The units that are wanted of each pool and wing. A rare combination has its pools here, but its demand at the base chain.
    demand: BTreeMap<Place, BTreeMap<(usize, u64), u32>>,
    /// By partition and ledger.
    spans: HashMap<String, HashMap<String, Range<u32>>>,
    /// For searches to choose from.
    samples: Vec<Tour>,
    /// By combination.
    wanted: Vec<u64>,
    is_used: Vec<AtomicBool>,
}

impl Placement {
    /// Rehearses that many tours of each sequence, and lowers the number to those that the network can serve.
    pub fn rehearse(mix: Arc<Mix>, sequences: &mut [(Tours, u64)], run: &str) -> Placement {
        let (demand, spans, samples) = Default::default();
        let (wanted, is_used) = mix.combinations.iter().map(|_| (0, AtomicBool::new(false))).unzip();
        let mut placement = Placement { mix, run: run.into(), demand, spans, samples, wanted, is_used };
        for (tours, count) in sequences {
            let mut tours = tours.clone();
            *count = (0..*count).filter(|_| placement.note(tours.next())).count() as u64;
        }
        placement.lay_out();
        placement
    }

    /// Returns whether the tour is served.
    fn note(&mut self, tour: Tour) -> bool {
        let combination = &self.mix.combinations[tour.combination];
        self.wanted[tour.combination] += 1;
        if !combination.is_served {
            return false;
        }
        let booked_in = (combination.ledgers.len() > 1).then_some(tour.combination);
        for (&ledger, leg) in combination.ledgers.iter().zip(&tour.legs) {
            let stocked_in = booked_in.filter(|_| combination.is_popular);
            for (partition, units) in [(stocked_in, leg.count), (booked_in, 0), (None, 0)] {
                let pools = self.demand.entry((ledger, partition)).or_default();
                leg.pools().for_each(|pool| *pools.entry((pool.0, tour.wing)).or_default() += u32::from(units));
            }
        }
        if self.samples.len() < SAMPLES_MAX {
            self.samples.push(tour);
        }
        true
    }

    fn lay_out(&mut self) {
        let mut ends = vec![0; self.mix.ledgers.len()];
        for (&place, pools) in &self.demand {
            let first = ends[place.0];
            ends[place.0] += pools.values().copied().map(stock_for).max().unwrap_or(0);
            let [ledger, partition] = self.names(place);
            self.spans.entry(partition).or_default().insert(ledger, first..ends[place.0]);
        }
        assert!(ends.iter().all(|&end| end as usize <= UNITS_PER_POOL_MAX), "wings keep the demand within a pool");
    }

    /// The ledger's and the partition's.
    fn names(&self, (ledger, combination): Place) -> [String; 2] {
        let ledger = &self.mix.ledgers[ledger];
        [ledger, combination.map_or(ledger, |rank| &self.mix.combinations[rank].name)].map(String::clone)
    }

    fn pools(&self, leg: Leg, wing: u64) -> Vec<String> {
        leg.pools().map(|pool| pool.wing(&self.run, wing)).collect()
    }

    /// Every partition that may come to have units of a pool has a group with it, if only of no units.
    pub fn groups(&self) -> Vec<PoolGroup> {
        let mut groups: BTreeMap<_, Vec<String>> = BTreeMap::new();
        for (&place, pools) in &self.demand {
            for (&(pool, wing), &units) in pools {
                groups.entry((place, stock_for(units))).or_default().push(Pool(pool).wing(&self.run, wing));
            }
        }
        let group = |((place, size), pools)| {
            let [ledger, partition] = self.names(place);
            PoolGroup { first: self.spans[&partition][&ledger].start, ledger, partition, size, pools }
        };
        groups.into_iter().map(group).collect()
    }

    /// By tag, how much of the mix was wanted, and how much of that the network can't serve.
    pub fn coverage(&self) -> BTreeMap<String, Coverage> {
        let mut by_tag = BTreeMap::<String, Coverage>::new();
        for (combination, &bundles) in self.mix.combinations.iter().zip(&self.wanted).filter(|(_, count)| **count > 0) {
            let (coverage, is_unserved) = (by_tag.entry(combination.tag().into()).or_default(), !combination.is_served);
            coverage.combinations += 1;
            coverage.bundles += bundles;
            coverage.unserved_combinations += u64::from(is_unserved);
            coverage.unserved_bundles += u64::from(is_unserved) * bundles;
        }
        by_tag
    }

    /// A search for one leg of some tour, in that tour's partition. Some tour must be served.
    pub fn search(&self, rng: &mut Rng) -> Operation {
        let Tour { combination, legs, wing } = &self.samples[rng.usize(..self.samples.len())];
        let nth = rng.usize(..legs.len());
        let [ledger, partition] = self.names((self.mix.combinations[*combination].ledgers[nth], Some(*combination)));
        Operation::Search(Search { partition, ledger, pools: self.pools(legs[nth], *wing), ..Search::default() })
    }
}

fn stock_for(demand: u32) -> u32 {
    if demand == 0 { 0 } else { ample(demand) }
}

pub struct Tourists {
    pub tours: Tours,
    pub placement: Arc<Placement>,
}

impl Wishes for Tourists {
    fn next(&mut self, _: Duration, _: bool) -> Wish {
        let Placement { mix, is_used, .. } = &*self.placement;
        let mut tours = std::iter::repeat_with(|| self.tours.next());
        let tour = tours.find(|tour| mix.combinations[tour.combination].is_served).expect("tours never end");
        let combination = &mix.combinations[tour.combination];
        let leg = |(&ledger, leg): (&usize, Leg)| chimera_ops::Leg {
            ledger: mix.ledgers[ledger].clone(),
            pools: self.placement.pools(leg, tour.wing),
            count: Some(leg.count.into()),
            ..Default::default()
        };
        let is_first = !combination.is_popular && !is_used[tour.combination].swap(true, Relaxed);
        Wish {
            legs: combination.ledgers.iter().zip(tour.legs).map(leg).collect(),
            partition: combination.name.clone(),
            tag: if is_first { "first-used" } else { combination.tag() },
            ..Wish::default()
        }
    }

    fn was_pulled(&self, booked: &Outcome) -> Option<bool> {
        let spans = self.placement.spans.get(booked.partition.as_ref()?)?;
        let is_placed = |hold: &Hold| hold.units.iter().all(|&unit| spans[&hold.ledger].contains(&unit.into()));
        Some(!booked.holds.iter().all(is_placed))
    }
}
