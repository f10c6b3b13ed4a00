//! `chimera rebalance`: follows demand, and moves free units between a ledger's partitions.
//!
//! Each round reads the pools that are selling, those that the feeds name, and the next page of all the others. It then
//! moves units, and waits until they have arrived, since a unit on its way is counted nowhere.

pub mod demand;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_gateway::status::{Mode, Status};
use chimera_ops::limits::{PAGE_MAX, UNITS_PER_MOVE_MAX};
use chimera_ops::{Consistency, Feed, Move, Operation, Outcome, Request, Search};
use serde_json::json;
use tokio::sync::watch;

use self::demand::{Shelf, Transfer, transfers};
use super::bulk::POOLS_PER_CHUNK_MAX;
use super::items::send_moves;
use super::output::{printable, succeeded};
use super::target::{Connection, Target, random_key};
use crate::interrupt::Interrupt;

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const MODES_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// More pools than this that sell at once wait for their page to come round.
const SELLING_POOLS_MAX: usize = 4_096;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    ledger: String,
    /// Only the pools whose names start with this
    #[arg(long, default_value = "")]
    prefix: String,
    /// Only among these partitions [default: for each pool, those that have had its units]
    #[arg(long = "partition", value_name = "PARTITION")]
    partitions: Vec<String>,
    /// Stops after this long [default: when interrupted]
    #[arg(long)]
    seconds: Option<u64>,
    #[command(flatten)]
    target: Target,
}

struct Watched {
    /// In the order of the partitions.
    shelves: Vec<Shelf>,
    /// Whether each partition is one where the pool is sold.
    stocked: Vec<bool>,
    read_at: Instant,
}

struct Rebalancer {
    connection: Connection,
    ledger: String,
    partitions: Vec<String>,
    args: Args,
    pools: BTreeMap<String, Watched>,
    selling: BTreeSet<String>,
    /// Where the sweep of all pools stands.
    cursor: Option<String>,
    /// Where each partition's feed stands, in the order of the partitions.
    feeds: Vec<String>,
    /// The partitions that take no bundles now.
    solo: watch::Receiver<Vec<String>>,
}

pub async fn run(args: Args) -> Result<()> {
    let connection = args.target.connect()?;
    let (id, ledger) = connection.ledger(&args.ledger)?;
    let mut partitions = connection.partitions_of(id);
    if !args.partitions.is_empty() {
        let chosen = args.partitions.iter().map(|name| connection.partition(name)).collect::<Result<BTreeSet<_>>>()?;
        partitions.retain(|partition| chosen.contains(partition));
        ensure!(partitions.len() == chosen.len() && chosen.len() > 1, "name two or more partitions of {ledger}");
    }
    let limit = args.seconds.map_or(Duration::MAX, Duration::from_secs);
    let (modes, solo) = watch::channel(solo_partitions(&connection).await?);
    tokio::spawn(follow_modes(connection.clone(), modes));
    let (pools, selling) = Default::default();
    let feeds = vec![Feed::NOW.into(); partitions.len()];
    let mut rebalancer = Rebalancer { connection, ledger, partitions, args, pools, selling, cursor: None, feeds, solo };
    // A failure of the first round is likely a mistake in the command. Later ones are outages.
    rebalancer.round().await?;
    eprintln!("Following demand in {}", rebalancer.partitions.join(", "));
    let rounds = async {
        loop {
            tokio::time::sleep(ROUND_INTERVAL).await;
            if let Err(error) = rebalancer.round().await {
                tracing::warn!("{error:#}");
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    };
    Interrupt::listen()?.or(tokio::time::timeout(limit, rounds)).await;
    Ok(())
}

async fn solo_partitions(connection: &Connection) -> Result<Vec<String>> {
    let partitions = connection.client.get::<Status>("/v1/status").await?.partitions.into_iter();
    Ok(partitions.filter(|partition| partition.mode == Mode::Solo).map(|partition| partition.name).collect())
}

/// Runs beside the rounds, because a status waits for missing validators.
async fn follow_modes(connection: Connection, modes: watch::Sender<Vec<String>>) {
    while !modes.is_closed() {
        tokio::time::sleep(MODES_POLL_INTERVAL).await;
        if let Ok(solo) = solo_partitions(&connection).await {
            modes.send_replace(solo);
        }
    }
}

impl Rebalancer {
    async fn round(&mut self) -> Result<()> {
        let solo = self.solo.borrow().clone();
        let mut names = self.next_page().await?;
        names.extend(self.just_sold(&solo).await?);
        names.extend(std::mem::take(&mut self.selling));
        let names: Vec<String> = names.into_iter().collect();
        let mut wanted = BTreeMap::<Transfer, Vec<String>>::new();
        for names in names.chunks(POOLS_PER_CHUNK_MAX) {
            self.observe(names, &solo).await?;
        }
        for name in names {
            let shelves = &self.pools[&name].shelves;
            transfers(shelves).into_iter().for_each(|transfer| wanted.entry(transfer).or_default().push(name.clone()));
            if shelves.iter().any(Shelf::is_selling) && self.selling.len() < SELLING_POOLS_MAX {
                self.selling.insert(name);
            }
        }
        self.transfer(wanted).await
    }

    /// The base chain knows every pool, since all stock is made there.
    async fn next_page(&mut self) -> Result<BTreeSet<String>> {
        let (prefix, cursor) = (Some(self.args.prefix.clone()), self.cursor.clone());
        let page = self.search(&self.ledger, Search { prefix, cursor, ..Search::default() }).await?;
        self.cursor = page.next;
        Ok(page.pools.into_iter().flatten().map(|counts| counts.pool).collect())
    }

    /// The sweep alone would take a minute to notice a rush among a million pools. A feed that is ahead by more than a
    /// page is skipped to its end, since a pool in a rush will show again. A solo partition sells nothing, and a gateway
    /// that started meanwhile can't read its feed.
    async fn just_sold(&mut self, solo: &[String]) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for (at, partition) in self.partitions.iter().cloned().enumerate().filter(|(_, name)| !solo.contains(name)) {
            let (ledger, cursor) = (Some(self.ledger.clone()), Some(self.feeds[at].clone()));
            let page = self
                .read(Operation::Feed(Feed { partition, ledger, cursor, limit: Some(PAGE_MAX), follow: false }))
                .await?;
            self.feeds[at] = page.next.filter(|_| page.more != Some(true)).unwrap_or(Feed::NOW.into());
            let pools = page.changes.into_iter().flatten().flat_map(|change| change.holds).map(|hold| hold.pool);
            names.extend(pools.filter(|pool| pool.starts_with(&self.args.prefix)).take(PAGE_MAX as usize));
        }
        Ok(names)
    }

    async fn search(&self, partition: &str, search: Search) -> Result<Outcome> {
        let (partition, ledger) = (partition.into(), self.ledger.clone());
        self.read(Operation::Search(Search { partition, ledger, limit: Some(PAGE_MAX), ..search })).await
    }

    /// Reads the gateway's own replica, which costs the validators nothing and waits for no dark ledger.
    async fn read(&self, read: Operation) -> Result<Outcome> {
        let request = Request { consistency: Some(Consistency::Local), ..read.into() };
        succeeded(self.connection.operator(&self.ledger).send(request).await?)
    }

    async fn observe(&mut self, names: &[String], solo: &[String]) -> Result<()> {
        let mut pages = Vec::new();
        for partition in &self.partitions {
            let page = self.search(partition, Search { pools: names.to_vec(), ..Search::default() }).await?;
            let counts = page.pools.into_iter().flatten().map(|c| (c.pool, (c.free, c.booked + c.pending)));
            pages.push(counts.collect::<BTreeMap<_, _>>());
        }
        let (now, count, named) = (Instant::now(), self.partitions.len(), !self.args.partitions.is_empty());
        for name in names {
            let new = || Watched { shelves: vec![Shelf::default(); count], stocked: vec![named; count], read_at: now };
            let Watched { shelves, stocked, read_at } = self.pools.entry(name.clone()).or_insert_with(new);
            for (at, page) in pages.iter().enumerate() {
                let (free, booked) = page.get(name).copied().unwrap_or_default();
                stocked[at] |= free + booked > 0;
                shelves[at].open = stocked[at] && !solo.contains(&self.partitions[at]);
                shelves[at].observe(free, booked, now - *read_at);
            }
            *read_at = now;
        }
        Ok(())
    }

    async fn transfer(&self, wanted: BTreeMap<Transfer, Vec<String>>) -> Result<()> {
        let (mut moves, mut destinations) = (Vec::new(), BTreeMap::new());
        for (Transfer { from, to, count }, pools) in wanted {
            for pools in pools.chunks(POOLS_PER_CHUNK_MAX.min(UNITS_PER_MOVE_MAX / count as usize)) {
                let (key, from, to) = (random_key()?, self.partitions[from].clone(), self.partitions[to].clone());
                destinations.insert(Some(key.clone()), (from.clone(), to.clone()));
                let (ledger, pools, count) = (self.ledger.clone(), pools.to_vec(), Some(count));
                moves.push(Move { key, ledger, pools, count, from, to, ..Move::default() });
            }
        }
        let report = |outcome: Outcome| {
            let Some((from, to)) = destinations.get(&outcome.key) else { return };
            for hold in outcome.holds {
                let (pool, units) = (hold.pool, hold.units.len());
                match self.args.target.json {
                    true => println!("{}", json!({ "pool": pool, "units": units, "from": from, "to": to })),
                    false => println!("Moved {units} of {} from {from} to {to}", printable(&pool)),
                }
            }
        };
        send_moves(&self.connection, moves, report).await
    }
}
