//! Commands that read a ledger's pools: `pool` and `search`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{Capacity, Consistency, Operation, Outcome, PoolCounts, ReadPool, Request, Search, Tally, Units};
use futures_util::future::try_join_all;

use super::catalog;
use super::output::{print_json, print_table, show, succeeded};
use super::partitions::{Partitions, Reader};
use super::target::{Accept, Connection, Target};

const RECOUNT_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct PoolArgs {
    pool: String,
    #[arg(long)]
    ledger: String,
    /// [default: each of the ledger's partitions]
    #[arg(long)]
    partition: Option<String>,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

pub async fn pool(PoolArgs { pool, ledger, partition, accept, target }: PoolArgs) -> Result<ExitCode> {
    let connection = target.connect().await?.accepting(accept);
    let ledger = connection.ledger(&ledger)?.1;
    let mut partitions = Partitions::of(&connection, &ledger, partition.as_deref(), (Reader::Account, &pool)).await?;
    let read = async |partition: &str| {
        let read = ReadPool { partition: partition.into(), ledger: ledger.clone(), pool: pool.clone(), counts: false };
        let outcome = succeeded(connection.send(Operation::ReadPool(read)).await?)?;
        Ok(Outcome { partition: Some(partition.into()), ..outcome })
    };
    let reads = Vec::from_iter(partitions.read(read).await.into_iter().map(|(_, read)| read));
    let cell = |tally: &Option<Tally>| match units_in(tally) {
        units if units.is_empty() => "0".into(),
        units => format!("{} ({units})", units.len()),
    };
    let row = |read: &Outcome| {
        [
            read.partition.clone().unwrap_or_default(),
            cell(&read.free),
            cell(&read.booked),
            cell(&read.pending),
            cell(&read.closed),
        ]
    };
    match target.json {
        true => reads.iter().try_for_each(print_json)?,
        false if reads.is_empty() => {}
        false => print_table(["PARTITION", "FREE", "BOOKED", "PENDING", "CLOSED"], reads.iter().map(row)),
    }
    if let Some(rules) = reads.iter().find_map(|read| read.rules.clone()).filter(|_| !target.json) {
        println!("Rules: {}", serde_json::to_string(&rules)?);
    }
    if let Some(Capacity { units, version, owed }) =
        reads.iter().find_map(|read| read.capacity).filter(|_| !target.json)
    {
        let owed = if owed > 0 { format!(". Nothing is sold until {owed} more have come free") } else { String::new() };
        println!("Count: {units}, of version {version}{owed}");
    }
    let mut tallies = reads.iter().flat_map(|read| [&read.free, &read.booked, &read.pending, &read.closed]);
    if !reads.is_empty() && tallies.all(|tally| units_in(tally).is_empty()) {
        catalog::ensure_known(&connection, &ledger, &[pool]).await?;
    }
    partitions.ensure_all_read(&connection.client).await.map(|()| ExitCode::SUCCESS)
}

pub fn units_in(tally: &Option<Tally>) -> Units {
    match tally {
        Some(Tally::Units(units)) => units.iter().copied().collect(),
        _ => Units::default(),
    }
}

#[derive(clap::Args)]
pub struct SearchArgs {
    /// [default: every pool with the prefix]
    #[arg(value_name = "POOL", conflicts_with = "prefix")]
    pools: Vec<String>,
    #[arg(long)]
    ledger: String,
    #[arg(long)]
    partition: String,
    #[arg(long)]
    prefix: Option<String>,
    /// Only pools whose name has this in it, in the order in which they were stocked
    #[arg(long, conflicts_with = "pools", value_name = "TEXT")]
    containing: Option<String>,
    /// Also says how many units are free in all of the listed pools, with the shared ones that are free elsewhere
    #[arg(long, requires = "pools")]
    same_units: bool,
    /// The most pools to show
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=i64::from(PAGE_MAX)))]
    limit: u32,
    /// Continues an earlier search
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

pub async fn search(args: SearchArgs) -> Result<ExitCode> {
    let SearchArgs { pools, ledger, partition, prefix, containing, same_units, limit, cursor, accept, target } = args;
    let connection = target.connect().await?.accepting(accept);
    let (ledger, partition) = (connection.ledger(&ledger)?.1, connection.partition(&partition)?);
    let prefix = pools.is_empty().then(|| prefix.unwrap_or_default());
    let (limit, retired) = (Some(limit), false);
    let mut search = Search { partition, ledger, pools, prefix, containing, retired, same_units, cursor, limit };
    let mut outcome = connection.send(Operation::Search(search.clone())).await?;
    while outcome.next.is_some() && outcome.pools.as_ref().is_some_and(Vec::is_empty) {
        search.cursor = outcome.next;
        outcome = connection.send(Operation::Search(search.clone())).await?;
    }
    if outcome.free.is_some() {
        outcome.free = free_with_shared(&connection, &search).await?.or(outcome.free);
    }
    let Some(pools) = &outcome.pools else { return show(&outcome, target.json) };
    match target.json {
        true => print_json(&outcome)?,
        false => print_page(&outcome, pools),
    }
    catalog::ensure_counted_or_known(&connection, &search.ledger, &search.pools, pools).await?;
    Ok(ExitCode::SUCCESS)
}

/// How many unit numbers are free in all of the listed pools, counting those that a booking could pull. There is none if no
/// shared pool has a free unit elsewhere.
async fn free_with_shared(connection: &Connection, search: &Search) -> Result<Option<Tally>> {
    let whole = Search { cursor: None, limit: Some(PAGE_MAX), same_units: false, ..search.clone() };
    let counts = async || {
        anyhow::Ok(succeeded(connection.send(Operation::Search(whole.clone())).await?)?.pools.unwrap_or_default())
    };
    let mut pools = counts().await?;
    loop {
        // A partition that closes to the account meanwhile will never answer, and searches stop naming it.
        let with_fewer_sources = async {
            loop {
                tokio::time::sleep(RECOUNT_PAUSE).await;
                let later = counts().await?;
                let is_kept = |(then, now): (_, &PoolCounts)| sources(then).all(|one| now.elsewhere.contains_key(one));
                if !pools.iter().zip(&later).all(is_kept) {
                    return anyhow::Ok(later);
                }
            }
        };
        pools = tokio::select! {
            free = free_in_all(connection, search, &pools) => return free,
            later = with_fewer_sources => later?,
        };
    }
}

/// The partitions from which a booking could pull units of this pool.
fn sources(of: &PoolCounts) -> impl Iterator<Item = &String> {
    of.elsewhere.iter().filter(|&(_, &free)| of.shared && free > 0).map(|(partition, _)| partition)
}

async fn free_in_all(connection: &Connection, search: &Search, pools: &[PoolCounts]) -> Result<Option<Tally>> {
    if pools.iter().flat_map(sources).next().is_none() {
        return Ok(None);
    }
    let free_in = async |partition: &String, pool: &String| {
        // Like `elsewhere`, this needs no answer from another partition's ledgers.
        let consistency = (*partition != search.partition).then_some(Consistency::Local);
        let (partition, ledger) = (partition.clone(), search.ledger.clone());
        let read = Operation::ReadPool(ReadPool { partition, ledger, pool: pool.clone(), counts: false });
        anyhow::Ok(units_in(&succeeded(connection.send(Request { consistency, ..read.into() }).await?)?.free))
    };
    let supplies = pools.iter().map(|of| {
        let places = sources(of).chain((of.free > 0).then_some(&search.partition));
        try_join_all(places.map(|partition| free_in(partition, &of.pool)))
    });
    let supplies = try_join_all(supplies).await?.into_iter();
    let supplies = supplies.map(|parts| parts.iter().fold(Units::default(), |all, part| all.union(part)));
    Ok(Some(Tally::of(&supplies.fold(Units::every(), |all, supply| all.intersection(&supply)), true)))
}

fn print_page(outcome: &Outcome, pools: &[PoolCounts]) {
    let row = |PoolCounts { pool, free, booked, pending, closed, shared, elsewhere, .. }: &PoolCounts| {
        let elsewhere = elsewhere.iter().filter(|(_, free)| **free > 0);
        let elsewhere: Vec<_> = elsewhere.map(|(partition, free)| format!("{free} in {partition}")).collect();
        [
            pool.clone(),
            free.to_string(),
            booked.to_string(),
            pending.to_string(),
            closed.to_string(),
            elsewhere.join(", ") + if *shared && !elsewhere.is_empty() { ", shared" } else { "" },
        ]
    };
    print_table(["POOL", "FREE", "BOOKED", "PENDING", "CLOSED", "FREE ELSEWHERE"], pools.iter().map(row));
    if let Some(free) = &outcome.free {
        println!("Free in all of them: {}", free.count());
    }
    if let Some(cursor) = &outcome.next {
        println!("There are more. The next page's --cursor is {cursor:?}");
    }
}
