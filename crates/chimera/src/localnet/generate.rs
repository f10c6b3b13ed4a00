//! `chimera localnet generate`: a network file with many uneven ledgers that partly overlap.
//!
//! The ledgers' sizes fall with their rank. Most validators belong to one ledger, and a few *hosts* fill the seats that
//! are left, the first host the most. Each ledger is spread so that it keeps its quorum without any one region.

use std::fmt::Write;

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::tables::{Seat, Topology};

/// Those of the built-in round trips.
const REGIONS: [&str; 5] = ["us-east", "eu-west", "us-west", "eu-central", "ap-northeast"];
/// The smallest and the largest ledger, where there are enough validators.
const SIZES: (usize, usize) = (7, 37);
/// The fewest validators that outlast a fault.
const SIZE_MIN: usize = 4;
const VALIDATORS_PER_HOST_MAX: usize = 8;
/// A host's seats fall with this power of its rank.
const HOST_SKEW: f64 = 0.5;
const REGION_PERCENT_MAX: u32 = 30;

#[derive(clap::Args)]
pub struct Generate {
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(6..=64))]
    ledgers: u16,
    /// The fewer there are, the more the ledgers overlap. Real networks have about six for each ledger
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(12..))]
    validators: u16,
    /// The same seed gives the same network
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Generate {
    pub fn csv(&self) -> Result<String> {
        let Topology { ledgers, seats } = self.topology()?;
        let mut text = format!("name,region,{}\n", ledgers.join(","));
        for Seat { name, region, weights } in seats {
            let cells = Vec::from_iter(ledgers.iter().map(|ledger| weights.get(ledger).unwrap_or(&0).to_string()));
            writeln!(text, "{name},{region},{}", cells.join(","))?;
        }
        Ok(text)
    }

    fn topology(&self) -> Result<Topology> {
        let (count, validators) = (usize::from(self.ledgers), usize::from(self.validators));
        let (sizes, mut rng) = (sizes(count, validators), Rng::with_seed(self.seed));
        let shared_seats = sizes.iter().sum::<usize>().saturating_sub(validators);
        // Enough that each serves about a third of the ledgers at most, as long as they stay a minority.
        let hosts = (3 * shared_seats).div_ceil(count).max(validators / VALIDATORS_PER_HOST_MAX);
        let hosts = hosts.clamp(REGIONS.len(), (validators - 1) / 2);
        ensure!(shared_seats >= hosts, "{count} ledgers have too few seats for {validators} validators");

        let ledgers = Vec::from_iter((1..=count).map(|rank| format!("s{rank:02}")));
        let host = |nth: usize| seat(format!("host-{:02}", nth + 1), REGIONS[nth % REGIONS.len()]);
        let (mut seats, mut order) = (Vec::from_iter((0..hosts).map(host)), Vec::from_iter(0..count));
        let own = own_validators(&sizes, hosts, validators - hosts);
        rng.shuffle(&mut order);
        for rank in order {
            let open = REGIONS.into_iter().cycle().skip(rng.usize(..REGIONS.len()));
            let (mut open, ledger) = (Vec::from_iter(open.take(sizes[rank])), &ledgers[rank]);
            let mut members = choose_hosts(&seats[..hosts], sizes[rank] - own[rank], &mut open, &mut rng);
            for (number, region) in (1..=own[rank]).zip(open) {
                members.push(seats.len());
                seats.push(seat(format!("{ledger}-{number:02}"), region));
            }
            rng.shuffle(&mut members);
            let weights = weights(&Vec::from_iter(members.iter().map(|&member| seats[member].region.as_str())));
            for (member, weight) in members.into_iter().zip(weights) {
                seats[member].weights.insert(ledger.clone(), weight);
            }
        }
        assert_eq!(seats.len(), validators);
        seats.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(Topology { ledgers, seats })
    }
}

fn seat(name: String, region: &str) -> Seat {
    Seat { name, region: region.into(), weights: Default::default() }
}

/// From the largest to the smallest, with one over the rank.
fn sizes(ledgers: usize, validators: usize) -> Vec<usize> {
    let smallest = (validators / 5).clamp(SIZE_MIN, SIZES.0);
    let span = (validators / 3).clamp(smallest + 1, SIZES.1) - smallest;
    (1..=ledgers).map(|rank| smallest + span * (ledgers - rank) / (rank * (ledgers - 1))).collect()
}

/// Deals the validators that serve only one ledger, in proportion to the sizes.
fn own_validators(sizes: &[usize], hosts: usize, count: usize) -> Vec<usize> {
    let mut own = Vec::from_iter(sizes.iter().map(|size| size.saturating_sub(hosts)));
    for _ in own.iter().sum()..count {
        let neediest = (0..sizes.len()).min_by_key(|&rank| 1_000 * own[rank] / sizes[rank]);
        own[neediest.expect("there are ledgers")] += 1;
    }
    own
}

/// Takes the hosts that have the fewest seats for their rank, from the `open` regions where it can, and strikes those off.
fn choose_hosts(hosts: &[Seat], count: usize, open: &mut Vec<&str>, rng: &mut Rng) -> Vec<usize> {
    let load = |(nth, host): (usize, &Seat)| {
        (host.weights.len() as f64 * (nth as f64 + 1.0).powf(HOST_SKEW) * (0.5 + rng.f64()), nth)
    };
    let mut queue = Vec::from_iter(hosts.iter().enumerate().map(load));
    queue.sort_by(|a, b| a.0.total_cmp(&b.0));
    let choose = |_| {
        let slot = |nth: usize| open.iter().position(|region| *region == hosts[nth].region);
        // A host without a seat is taken wherever it is, so that none stays idle.
        let fits = |&(load, nth): &(f64, usize)| load == 0.0 || slot(nth).is_some();
        let (_, nth) = queue.remove(queue.iter().position(fits).unwrap_or(0));
        if let Some(slot) = slot(nth) {
            open.remove(slot);
        }
        nth
    };
    (0..count).map(choose).collect()
}

/// Falling weights for validators in these regions, with no region above its share.
fn weights(regions: &[&str]) -> Vec<u32> {
    let mut weights = Vec::from_iter((8..).take(regions.len()).map(|rank| 2_000 / rank));
    loop {
        let of = |region| Vec::from_iter((0..regions.len()).filter(|&at| regions[at] == region));
        let sum = |members: &Vec<usize>| members.iter().map(|&at| weights[at]).sum::<u32>();
        let heaviest = REGIONS.into_iter().map(of).max_by_key(sum).expect("there are regions");
        if 100 * sum(&heaviest) <= REGION_PERCENT_MAX * weights.iter().sum::<u32>() {
            return weights;
        }
        heaviest.into_iter().for_each(|at| weights[at] = weights[at] * 19 / 20);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tables::Source;

    fn generated(ledgers: u16, validators: u16, seed: u64) -> Result<Topology> {
        Ok(Topology::parse(&Source::new("generated", &Generate { ledgers, validators, seed }.csv()?)).unwrap())
    }

    #[test]
    fn most_validators_serve_one_ledger_and_each_ledger_outlasts_a_region() {
        for (ledgers, validators) in [6, 7, 12, 24, 64].into_iter().flat_map(|n| (12..7 * n).map(move |v| (n, v))) {
            let Ok(network) = generated(ledgers, validators, validators.into()) else {
                assert!(validators > 3 * ledgers, "{ledgers} ledgers and {validators} validators");
                continue;
            };
            assert_eq!((network.ledgers.len(), network.seats.len()), (ledgers.into(), validators.into()));
            assert!(2 * network.seats.iter().filter(|seat| seat.weights.len() == 1).count() > validators.into());
            for ledger in &network.ledgers {
                let by_region = REGIONS.map(|region| {
                    let local = network.seats.iter().filter(|seat| seat.region == region);
                    local.filter_map(|seat| seat.weights.get(ledger)).sum::<u32>()
                });
                assert!(by_region.iter().all(|weight| 3 * weight < by_region.iter().sum()), "{by_region:?}");
            }
        }
    }

    #[test]
    fn a_seed_fixes_a_network_of_uneven_ledgers() {
        let network = generated(24, 160, 1).unwrap();
        assert_eq!(network, generated(24, 160, 1).unwrap());
        assert_ne!(network, generated(24, 160, 2).unwrap());
        let size = |ledger: &str| network.seats.iter().filter(|seat| seat.weights.contains_key(ledger)).count();
        assert_eq!((size("s01"), size("s24")), (37, 7));
        assert!(network.seats[0].weights.len() >= 8);
        assert!(generated(6, 200, 1).unwrap_err().to_string().contains("too few seats"));
    }
}
