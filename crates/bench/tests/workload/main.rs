//! The workloads' traffic, taken from their sources with no network.

mod combinations;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use chimera_bench::Args;
use chimera_bench::source::Tag;
use chimera_bench::workload::{LEDGERS, Plan};
use chimera_ops::{Book, Consistency, Operation, Request, Units};
use clap::Parser;

const REGIONS: usize = 5;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn args(flags: &str) -> Args {
    let target = "--gateway here=none --genesis none --token none";
    Command::parse_from(format!("bench {target} --workload {flags}").split(' ')).args
}

fn plan(flags: &str, run: u32) -> Plan {
    let args = args(flags);
    Plan::new(args.workload.unwrap(), &args.shape, REGIONS, run)
}

fn for_each(plan: Plan, mut visit: impl FnMut(usize, Duration, Request, Tag)) {
    for lane in plan.lanes {
        for mut source in lane.sources {
            let mut before = Duration::ZERO;
            while let Some(due) = source.due() {
                assert!(std::mem::replace(&mut before, due) <= due);
                let (request, tag) = source.take();
                visit(lane.origin, due, request, tag);
            }
        }
    }
}

fn traffic(flags: &str, run: u32) -> Vec<(usize, Duration, Request, Tag)> {
    let mut all = Vec::new();
    for_each(plan(flags, run), |region, due, request, tag| all.push((region, due, request, tag)));
    all
}

fn partition(book: &Book) -> String {
    let mut ledgers: Vec<_> = book.legs.iter().map(|leg| leg.ledger.as_str()).collect();
    ledgers.sort();
    ledgers.join("+")
}

/// The units by partition, ledger and pool. No unit may be stocked twice.
fn stocked(plan: &Plan) -> HashMap<(String, String, String), usize> {
    let (mut counts, mut known) = (HashMap::new(), HashMap::<_, Units>::new());
    for request in plan.pools.ledgers().into_iter().flat_map(|ledger| plan.pools.stocking(ledger)) {
        request.op.validate().unwrap();
        let Operation::Stock(stock) = request.op else { continue };
        let units: Units = stock.units.parse().unwrap();
        for pool in stock.pools {
            let known = known.entry((stock.ledger.clone(), pool.clone())).or_default();
            assert!(known.intersection(&units).is_empty());
            known.insert(units.runs()[0]);
            counts.insert((stock.partition.clone(), stock.ledger.clone(), pool), units.len());
        }
    }
    counts
}

#[track_caller]
fn assert_near(count: usize, of: usize, ratio: f64) {
    let measured = count as f64 / of as f64;
    assert!((measured / ratio - 1.0).abs() < 0.05, "{measured} is not near {ratio}");
}

#[test]
fn holiday_has_the_stated_mix() {
    let all = traffic("holiday --rate 1000 --seconds 50", 1);
    let (mut tags, mut by_region, mut local) = (BTreeMap::<_, usize>::new(), [0; REGIONS], 0);
    let (mut stays, mut nights, mut journeys, mut seats, mut returns, mut name_bytes) = (0, 0, 0, 0, 0, 0);
    for (region, due, request, tag) in &all {
        assert!(request.op.validate().is_ok() && *due <= Duration::from_secs(50));
        *tags.entry(&**tag).or_default() += 1;
        local += usize::from(request.consistency == Some(Consistency::Local));
        let Operation::Book(book) = &request.op else { continue };
        by_region[*region] += 1;
        for leg in &book.legs {
            name_bytes += leg.pools[0].len();
            if leg.ledger == "hotel" {
                (stays, nights) = (stays + 1, nights + leg.pools.len());
            } else {
                (journeys, seats, returns) =
                    (journeys + 1, seats + leg.count.unwrap() as usize, returns + leg.pools.len() - 1);
            }
        }
    }
    assert_eq!((by_region, tags["read"] + local), ([10_000; REGIONS], 150_000));
    for (tag, share) in
        [("train-hotel", 0.46), ("flight-hotel", 0.46), ("single", 0.08), ("cancel", 0.12), ("read", 1.5)]
    {
        assert_near(tags[tag], 50_000, share);
    }
    assert_near(nights, stays, 3.3);
    assert_near(seats, journeys, 2.0);
    assert_near(returns, journeys, 0.5);
    assert_near(name_bytes, stays + journeys, 45.0);
}

#[test]
fn a_seed_fixes_the_traffic_but_runs_share_no_key_or_pool() {
    let flags = "moves --rate 200 --seconds 3 --seed 7";
    let (first, second) = (traffic(flags, 1), traffic(flags, 2));
    assert!(first == traffic(flags, 1));
    let timing = |all: &[(usize, Duration, Request, Tag)]| {
        Vec::from_iter(all.iter().map(|(_, due, _, tag)| (*due, tag.clone())))
    };
    assert!(timing(&first) == timing(&second));
    assert!(timing(&first) != timing(&traffic("moves --rate 200 --seconds 3 --seed 8", 1)));

    let mut keys = HashSet::new();
    assert!(first.iter().chain(&second).filter_map(|(.., request, _)| request.op.key()).all(|key| keys.insert(key)));
    let (first, second) = (stocked(&plan(flags, 1)), stocked(&plan(flags, 2)));
    assert!(first.keys().all(|pool| !second.contains_key(pool)));
}

#[test]
fn stock_is_ample_when_demand_outgrows_a_pool() {
    let plan = plan("holiday --rate 200000 --seconds 15 --reads-per-booking 0.01", 1);
    let mut left = stocked(&plan);
    assert!(left.keys().any(|(.., pool)| pool.ends_with("#1")));
    let units: usize = left.values().sum();
    for_each(plan, |_, _, request, _| match request.op {
        Operation::Book(book) => {
            let mut place = (partition(&book), String::new(), String::new());
            for leg in book.legs {
                place.1 = leg.ledger;
                for pool in leg.pools {
                    place.2 = pool;
                    let left = left.get_mut(&place).unwrap();
                    *left = left.checked_sub(leg.count.unwrap() as usize).unwrap();
                }
            }
        }
        Operation::ReadPool(read) => assert!(left.contains_key(&(read.partition, read.ledger, read.pool))),
        _ => {}
    });
    assert!(left.values().sum::<usize>() < units * 2 / 3, "most of the stock was never needed");
}

#[test]
fn hot_bundles_want_200_rooms_and_winners_give_them_back() {
    let flags = "hot-city --rate 10000 --seconds 4 --reads-per-booking 0";
    let (stock, all) = (stocked(&plan(flags, 1)), traffic(flags, 1));
    let hot: Vec<_> = all.iter().filter(|(.., tag)| tag == "hot").map(|(_, _, request, _)| &request.op).collect();
    assert_eq!(hot.len(), 16_000);
    assert_eq!(all.iter().filter(|(.., request, _)| matches!(request.op, Operation::Book(_))).count(), 40_000);
    let Operation::Book(book) = hot[0] else { panic!("hot operations are bookings") };
    assert_eq!(
        book.legs[1]
            .any_of
            .iter()
            .map(|option| stock[&(partition(book), "hotel".into(), option.pools[0].clone())])
            .sum::<usize>(),
        200
    );

    let mut fight = plan(flags, 1).lanes.remove(0).sources.remove(1);
    fight.committed(hot[0], Duration::from_millis(100));
    fight.committed(hot[1], Duration::from_millis(3_000));
    let ops = std::iter::from_fn(|| fight.due().map(|_| fight.take().0.op));
    let cancelled = ops.filter_map(|op| if let Operation::Cancel(cancel) = op { Some(cancel.booking) } else { None });
    assert_eq!(Vec::from_iter(cancelled), [book.key.as_str()]);
}

#[test]
fn moves_go_back_and_forth_on_pools_that_bundles_want() {
    let all = traffic("moves --rate 5000 --seconds 3.2 --reads-per-booking 0", 1);
    let mut routes = BTreeMap::<_, Vec<_>>::new();
    for (.., request, _) in &all {
        if let Operation::Move(moved) = &request.op {
            moved.pools.iter().for_each(|pool| routes.entry(pool).or_default().push(moved.to.as_str()));
        }
    }
    assert_eq!(routes.len(), 256);
    assert!(routes.values().all(|route| *route == ["air+hotel", "hotel+rail", "air+hotel", "hotel+rail"]));
    for (.., request, tag) in &all {
        if let Operation::Book(Book { legs, .. }) = &request.op {
            assert_eq!(tag == "moving", legs.len() == 2 && legs[1].pools.iter().any(|pool| routes.contains_key(pool)));
        }
    }
}

#[test]
fn generators_share_the_rate_and_differ() {
    let flags = |nth| format!("holiday --rate 400 --seconds 0.5 --reads-per-booking 0 --generator {nth}/4");
    let dues = |nth| Vec::from_iter(traffic(&flags(nth), 1).into_iter().map(|(_, due, ..)| due));
    assert_eq!((dues(1).len(), dues(4).len()), (50, 50));
    assert_ne!(dues(1), dues(4));
}

#[test]
fn other_ledgers_can_play_air_hotel_and_rail() {
    let flags = "moves --rate 2000 --seconds 3 --ledgers zoo,bus,inn";
    let Plan { pools, .. } = plan(flags, 1);
    let unmeasured = LEDGERS.into_iter().flat_map(|ledger| pools.stocking(ledger)).chain(pools.audit());
    let mut names = HashSet::new();
    for request in unmeasured.chain(traffic(flags, 1).into_iter().map(|(_, _, request, _)| request)) {
        let json = serde_json::to_value(&request).unwrap();
        let legs = json["legs"].as_array().into_iter().flatten().map(|leg| &leg["ledger"]);
        let fields = ["ledger", "partition", "from", "to"].map(|field| &json[field]);
        names.extend(legs.chain(fields).filter_map(|name| name.as_str().map(String::from)));
    }
    assert_eq!(names, ["zoo", "bus", "inn", "bus+zoo", "bus+inn"].map(String::from).into());
}

#[test]
fn a_giant_is_valid_and_reaches_every_limit_of_a_bundle() {
    let all = traffic("giants --rate 10 --seconds 1 --flood-rate 5", 1);
    let giants: Vec<_> = all.iter().filter(|(.., tag)| tag == "flood").map(|(_, _, request, _)| request).collect();
    assert_eq!(giants.len(), 5);
    let Operation::Book(book) = Request::parse(&serde_json::to_vec(giants[0]).unwrap()).unwrap().op else { panic!() };
    let units =
        book.legs.iter().flat_map(|leg| leg.options()).map(|option| option.pools.len() as u32 * option.count.unwrap());
    assert_eq!(units.sum::<u32>(), 8 * 32 * 31 * 16);
}

/// The traffic if every booking commits after 300 ms.
fn answered(plan: Plan) -> Vec<(usize, Duration, Request, Tag)> {
    let mut all = Vec::new();
    for lane in plan.lanes {
        for mut source in lane.sources {
            while let Some(due) = source.due() {
                let (request, tag) = source.take();
                source.committed(&request.op, due + Duration::from_millis(300));
                all.push((lane.origin, due, request, tag));
            }
        }
    }
    all
}

/// How many of the operations are due in each quarter of a second.
fn by_quarter<'a>(dues: impl Iterator<Item = &'a Duration>) -> Vec<usize> {
    let mut counts = vec![0; 121];
    dues.for_each(|due| counts[due.as_millis() as usize / 250] += 1);
    counts
}

#[test]
fn rush_has_the_traits_of_real_traffic() {
    let flags = "rush --rate 10000 --seconds 30 --reads-per-booking 0";
    let (all, stock) = (answered(plan(flags, 1)), stocked(&plan(flags, 1)));
    let tagged = |wanted: &'static str| all.iter().filter(move |(.., tag)| tag == wanted);
    let is_booking = |request: &Request, tag: &Tag| matches!(request.op, Operation::Book(_)) && tag != "retry";
    let bookings: Vec<_> = all.iter().filter(|(.., request, tag)| is_booking(request, tag)).collect();
    let by_region = [0, 1, 2, 3, 4].map(|region| bookings.iter().filter(|booking| booking.0 == region).count());
    assert_eq!(bookings.len(), 300_000);
    by_region
        .into_iter()
        .zip([0.10, 0.18, 0.27, 0.30, 0.15])
        .for_each(|(count, share)| assert_near(count, 300_000, share));

    let rates = by_quarter(bookings.iter().map(|(_, due, ..)| due));
    let bursts = rates.iter().filter(|&&count| (5_000..7_800).contains(&count)).count();
    assert!(bursts >= 5 && rates[40] > 7_800 && rates.iter().max() == Some(&rates[40]), "{rates:?}");
    let rooms: usize = stock.iter().filter(|((.., pool), _)| pool.contains("/Inn ")).map(|(_, units)| units).sum();
    assert_near(rooms, tagged("sale").count(), 1.0 / 3.0);
    assert!(stock.keys().map(|(.., pool)| pool).collect::<HashSet<_>>().len() > 150_000);

    assert_near(tagged("hold").count(), 300_000, 0.39);
    assert_near(tagged("confirm").count(), tagged("hold").count(), 0.72);
    assert_near(tagged("move").count(), 30, 120.0);
    let mass = by_quarter(tagged("mass-cancel").map(|(_, due, ..)| due));
    assert!(mass[80..88].iter().all(|&count| count > 800) && mass[..80].iter().all(|&count| count == 0), "{mass:?}");
    let keys: HashSet<_> = bookings.iter().map(|(.., request, _)| request.op.key()).collect();
    assert_eq!(tagged("retry").count(), 2 * (rates[98..102].iter().sum::<usize>()));
    assert!(tagged("retry").all(|(.., request, _)| keys.contains(&request.op.key())));

    for (.., request, _) in bookings {
        let Operation::Book(book) = &request.op else { continue };
        request.op.validate().unwrap();
        for leg in &book.legs {
            let mut pools = leg.options().flat_map(|option| option.pools);
            assert!(pools.all(|pool| stock.contains_key(&(partition(book), leg.ledger.clone(), pool.clone()))));
        }
    }
}

#[test]
fn at_the_checkout_every_trip_is_held_and_a_third_are_bought() {
    let all = answered(plan("checkout --rate 100 --seconds 200 --reads-per-booking 0", 1));
    let count = |wanted: fn(&Operation) -> bool| all.iter().filter(|(.., request, _)| wanted(&request.op)).count();
    assert_eq!(count(|op| matches!(op, Operation::Book(Book { hold_ms: Some(_), .. }))), 20_000);
    assert_near(count(|op| matches!(op, Operation::Confirm(_))), 20_000, 1.0 / 3.0);
}

#[test]
fn a_crowd_comes_at_seven_times_the_rate_and_repeats_only_what_has_no_answer() {
    let flags = "flash-sale --rate 300 --seconds 30 --reads-per-booking 0";
    let (served, ignored) = (answered(plan(flags, 1)), traffic(flags, 1));
    let count = |all: &[(_, _, _, Tag)], wanted| all.iter().filter(|(.., tag)| tag == wanted).count();
    assert_eq!([count(&served, "crowd"), count(&served, "retry"), count(&ignored, "retry")], [21_000, 0, 42_000]);
    assert_near(count(&served, "bystander") + count(&served, "neighbour"), 10, 300.0);
    for (_, due, request, tag) in &served {
        let name = match &request.op {
            Operation::Book(book) => partition(book),
            Operation::Confirm(confirm) if tag != "crowd-payment" => confirm.partition.clone(),
            _ => continue,
        };
        let (who, when) = tag.split_once('-').unwrap_or((tag, "during"));
        assert_eq!(when, ["before", "during", "after"][due.as_secs() as usize / 10]);
        assert_eq!(name == "hotel+rail", ["crowd", "neighbour", "payment"].contains(&who));
    }
}

#[test]
fn generators_of_rush_have_uneven_shares_and_burst_together() {
    let rates = [1, 2, 3, 4, 5].map(|nth| {
        let all = traffic(&format!("rush --rate 5000 --seconds 30 --reads-per-booking 0 --generator {nth}/5"), nth);
        by_quarter(all.iter().filter(|(.., tag)| tag != "move" && tag != "retry").map(|(_, due, ..)| due))
    });
    assert_eq!(rates.each_ref().map(|rates| rates.iter().sum::<usize>()), [15_000, 27_000, 40_500, 45_000, 22_500]);
    let is_alike = |(fewer, more): (&usize, &usize)| (3 * fewer).abs_diff(*more) < 60 + more / 3;
    assert!(rates[0].iter().zip(&rates[3]).all(is_alike), "{rates:?}");
}
