use std::collections::{BTreeMap, HashMap, HashSet};

use chimera_bench::workload::{Mix, Plan};
use chimera_ops::Operation;

use super::{answered, args, assert_near, partition, stocked};

fn mix(ledgers: usize) -> Mix {
    Mix::new((1..=ledgers).map(|rank| (format!("s{rank:02}"), 100 / rank)).collect(), 1).unwrap()
}

fn plan(mix: Mix, flags: &str, marketplaces: &[usize]) -> Plan {
    Plan::of_mix(mix, &args(&format!("combinations {flags}")).shape, marketplaces, 1)
}

#[test]
fn twenty_four_ledgers_have_the_stated_mix_and_stock_for_all_of_it() {
    let marketplaces = [0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
    let plan = plan(mix(24), "--rate 5000 --seconds 20 --reads-per-booking 0.1", &marketplaces);
    let (mut left, mut audited) = (stocked(&plan), HashSet::new());
    for request in plan.pools.audit() {
        let Operation::ReadPool(read) = request.op else { panic!("an audit reads pools") };
        audited.insert((read.partition, read.ledger, read.pool));
    }
    let (mut tags, mut by_marketplace) = (BTreeMap::<_, usize>::new(), [0; 10]);
    let (mut bundles, mut rare) = (HashMap::<_, usize>::new(), HashSet::new());
    for (origin, _, request, tag) in answered(plan) {
        request.op.validate().unwrap();
        *tags.entry(tag.clone()).or_default() += 1;
        let Operation::Book(book) = request.op else { continue };
        let name = partition(&book);
        by_marketplace[marketplaces[origin]] += 1;
        *bundles.entry(name.clone()).or_default() += 1;
        rare.extend((tag != "popular").then(|| name.clone()));
        for (leg, pool) in book.legs.iter().flat_map(|leg| leg.pools.iter().map(move |pool| (leg, pool))) {
            let at = |partition: &String| (partition.clone(), leg.ledger.clone(), pool.clone());
            assert!(audited.contains(&at(&name)) && audited.contains(&at(&leg.ledger)));
            assert_eq!(left.contains_key(&at(&name)), tag == "popular");
            let left = left.get_mut(&at(if tag == "popular" { &name } else { &leg.ledger })).unwrap();
            *left = left.checked_sub(leg.count.unwrap() as usize).unwrap();
        }
    }
    for (tag, share) in [("popular", 0.8), ("search", 0.05), ("confirm", 0.28), ("cancel", 0.1)] {
        assert_near(tags[tag], 100_000, share);
    }
    assert_eq!(tags["first-used"], rare.len());
    by_marketplace.into_iter().zip([0.68, 0.16, 0.07]).for_each(|(count, share)| assert_near(count, 100_000, share));
    assert!(by_marketplace.is_sorted_by(|a, b| a > b) && by_marketplace[9] > 0);

    let mut counts = Vec::from_iter(bundles.values().copied());
    counts.sort_by(|a, b| b.cmp(a));
    assert_near(counts[..30].iter().sum(), 100_000, 0.5);
    assert_near(counts[..190].iter().sum(), 100_000, 0.9);
    assert!((1_000..=1_100).contains(&counts.len()), "{}", counts.len());
    assert_eq!(bundles.keys().map(|name| name.split('+').count()).max(), Some(4));
}

#[test]
fn what_the_network_cannot_serve_is_counted_and_not_sent() {
    let flags = "--rate 500 --seconds 10";
    let (whole, mut partial) = (plan(mix(12), flags, &[0]), mix(12));
    partial.combinations.iter_mut().for_each(|wanted| wanted.is_served = wanted.ledgers.len() < 3);
    let partial = plan(partial, flags, &[0]);
    let wanted: u64 = partial.coverage.values().map(|coverage| coverage.bundles).sum();
    let unserved: u64 = partial.coverage.values().map(|coverage| coverage.unserved_bundles).sum();
    let sizes = |plan| {
        let ops = answered(plan).into_iter().map(|(_, _, request, _)| request.op);
        Vec::from_iter(ops.filter_map(|op| if let Operation::Book(book) = op { Some(book.legs.len()) } else { None }))
    };
    let (small, large): (Vec<_>, Vec<_>) = sizes(whole).into_iter().partition(|&legs| legs < 3);
    assert_eq!((wanted, unserved as usize), (5_000, large.len()));
    assert!(unserved > 0 && sizes(partial) == small);
}

#[test]
fn a_pool_holds_its_stock_with_few_ledgers_and_with_many() {
    for ledgers in [2, 6, 64] {
        let plan = plan(mix(ledgers), "--rate 20000 --seconds 10", &[0]);
        assert_eq!(plan.pools.ledgers().len(), ledgers);
        plan.pools.stocking("s01").iter().for_each(|request| request.op.validate().unwrap());
    }
}
