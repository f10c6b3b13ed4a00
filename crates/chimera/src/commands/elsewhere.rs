//! Says where units are still on sale, after an operation that found too few in its own partition.
//!
//! `sold_out` speaks only of that partition, and a shared pool's units go wherever bookings pull them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_ops::{Consistency, Operation, PoolCounts, ReadPool, Request, Units};

use super::output::{counted, printable, succeeded};
use super::pools::units_in;
use super::target::{Connection, QUORUM_WAIT_MS};
use super::{bulk, manifest};

const LINES_MAX: usize = 20;

/// What an operation didn't find.
pub struct Lack<'a> {
    pub ledger: &'a str,
    pub pools: Vec<String>,
    /// Only these would have served.
    pub units: Option<Units>,
    /// The partitions whose units are of no interest.
    pub here: &'a [&'a str],
}

/// It prints nothing if none are free elsewhere. The operation is done, so a failure to find that out is only a note.
pub async fn tell(connection: &Connection, lack: Lack<'_>, advice: &str) {
    let found = tokio::time::timeout(Duration::from_millis(2 * QUORUM_WAIT_MS), find(connection, &lack)).await;
    match found.context("there is no answer").flatten() {
        Ok(found) if found.is_empty() => {}
        Ok(found) => {
            eprintln!("Units are still on sale elsewhere. {advice}");
            for (pool, partition, free) in found.iter().take(LINES_MAX) {
                eprintln!("  {}: {} free in {}", printable(pool), counted(*free, "unit"), printable(partition));
            }
            if found.len() > LINES_MAX {
                eprintln!("  and {} more", found.len() - LINES_MAX);
            }
        }
        Err(error) => eprintln!("Units may still be on sale elsewhere, which can't be read now: {error:#}"),
    }
}

/// Each pool and partition with some of the units free, and how many.
async fn find(connection: &Connection, lack: &Lack<'_>) -> Result<Vec<(String, String, usize)>> {
    let &Lack { ledger, ref pools, ref units, here } = lack;
    let mut found = Vec::new();
    let pools = Vec::from_iter(BTreeSet::from_iter(pools).into_iter().cloned());
    for PoolCounts { pool, free, elsewhere, .. } in manifest::count(connection, ledger, ledger, &pools).await? {
        let places = [(ledger.to_owned(), free)].into_iter().chain(elsewhere);
        let others = places.filter(|(partition, free)| *free > 0 && !here.contains(&partition.as_str()));
        found.extend(others.map(|(partition, free)| (pool.clone(), partition, free as usize)));
    }
    let Some(units) = units else { return Ok(found) };
    let reads = Vec::from_iter(found.iter().cloned().map(|(pool, partition, _)| {
        let read = Operation::ReadPool(ReadPool { partition, ledger: ledger.into(), pool, counts: false });
        // Like `elsewhere`, this needs no answer from a partner.
        Request { consistency: Some(Consistency::Local), ..read.into() }
    }));
    let mut result = Ok(());
    let count = |at: usize, answer: Result<_, _>| match answer.map_err(anyhow::Error::from).and_then(succeeded) {
        Ok(read) => found[at].2 = units_in(&read.free).intersection(units).len(),
        Err(error) => result = Err(error),
    };
    bulk::send(connection.operator(ledger), reads, count).await;
    found.retain(|(.., free)| *free > 0);
    result.map(|()| found)
}
