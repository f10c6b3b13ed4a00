//! Stocks a run's pools, and checks afterwards that they agree with its verdicts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use chimera_bench::routes::{Route, Routes};
use chimera_client::Client;
use chimera_ops::{Book, Operation, Outcome, ReadPool, Status, Stock};

const STOCKINGS_IN_FLIGHT: usize = 32;
const READS_IN_FLIGHT: usize = 4_096;

async fn send_all(target: &Routes, route: Route, ops: Vec<Operation>, window: usize) -> Result<Vec<Outcome>> {
    let mut results = BTreeMap::new();
    let client = Client::new(target.config(0, &route)?)?;
    client.send_all(ops, window, |position, result| drop(results.insert(position, result))).await;
    let check = |result: Result<Outcome, _>| {
        let outcome = result?;
        ensure!(matches!(outcome.status, Status::Committed | Status::Ok), "the answer was {outcome:?}");
        Ok(outcome)
    };
    results.into_values().map(check).collect()
}

pub async fn stock(target: &Routes, stock: &[Stock]) -> Result<()> {
    let ledgers: BTreeSet<_> = stock.iter().map(|stock| &stock.ledger).collect();
    let stock_ledger = |ledger: &String| {
        let ops = stock.iter().filter(|stock| stock.ledger == *ledger).cloned().map(Operation::Stock).collect();
        send_all(target, Route::Operator(ledger.clone()), ops, STOCKINGS_IN_FLIGHT)
    };
    futures_util::future::try_join_all(ledgers.into_iter().map(stock_ledger)).await.map(drop)
}

/// The committed trips' units must be booked, and nothing else: no leg of an aborted trip, and no lock.
pub async fn audit(target: &Routes, stock: &[Stock], committed: impl Iterator<Item = &Book>) -> Result<()> {
    let places =
        stock.iter().flat_map(|stock| stock.pools.iter().map(move |pool| (&stock.ledger, pool, &stock.partition)));
    let places: BTreeSet<_> = places.collect();
    let read = |&(ledger, pool, partition): &(&String, &String, &String)| {
        let (ledger, pool, partition) = (ledger.clone(), pool.clone(), partition.clone());
        Operation::ReadPool(ReadPool { partition, ledger, pool, counts: true })
    };
    let outcomes = send_all(target, Route::Gateways, places.iter().map(read).collect(), READS_IN_FLIGHT).await?;

    let mut surplus = BTreeMap::<_, i64>::new();
    for ((ledger, pool, _), outcome) in places.into_iter().zip(outcomes) {
        *surplus.entry((ledger, pool)).or_default() += outcome.booked.map_or(0, |booked| booked.count() as i64);
    }
    for leg in committed.flat_map(|book| &book.legs) {
        for pool in &leg.pools {
            *surplus.entry((&leg.ledger, pool)).or_default() -= i64::from(leg.count.unwrap_or(0));
        }
    }
    for ((ledger, pool), surplus) in surplus {
        ensure!(surplus == 0, "the units booked in {ledger}'s {pool} differ from the verdicts by {surplus}");
    }
    Ok(())
}
