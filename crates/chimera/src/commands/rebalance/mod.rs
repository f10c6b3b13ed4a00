//! `chimera rebalance`: follows demand, and moves free units between a ledger's partitions.
//!
//! Each round reads the pools that are selling, those that the feeds name, and the next page of all the others. It then
//! moves units, and waits until they have arrived, since a unit on its way is counted nowhere. Shared pools are left
//! to their bookings' pulls, and pools that are sold together move only as a [`families::Family`].

pub mod demand;
pub mod families;
mod modes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_ops::limits::{PAGE_MAX, POOLS_PER_OPERATION_MAX, UNITS_PER_MOVE_MAX, moved_units};
use chimera_ops::{Consistency, Feed, ListBookings, Move, Operation, Outcome, PoolCounts, Request, Search};
use serde_json::json;
use tokio::sync::watch;

use self::demand::{PoolDemand, Transfer, transfers};
use self::families::{Families, Family, SINGLE_SALES_MIN, Totals, directory, is_one_sided};
use self::modes::Modes;
use super::bulk::POOLS_PER_CHUNK_MAX;
use super::output::printable;
use super::partitions;
use super::release::{ensure_none_barred, send_parts};
use super::target::{Connection, Target, random_key};
use crate::interrupt::Interrupt;

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A family that could not be moved is counted again after this long.
const FAMILY_REST: Duration = Duration::from_millis(500);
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
    demands: Vec<PoolDemand>,
    /// Whether each partition is one where the pool is sold.
    stocked: Vec<bool>,
    read_at: Instant,
    is_shared: bool,
}

struct Rebalancer {
    connection: Connection,
    ledger: String,
    partitions: Vec<String>,
    args: Args,
    pools: BTreeMap<String, Watched>,
    selling: BTreeSet<String>,
    families: Families,
    /// Those that were too evenly in demand to be moved, and when that was seen.
    resting: BTreeMap<Family, Instant>,
    /// Those of which it has been said that they can't be moved.
    immovable: BTreeSet<Family>,
    /// Where the sweep of all pools stands.
    cursor: Option<String>,
    /// Where each partition's feed stands, in the order of the partitions.
    feeds: Vec<String>,
    modes: watch::Receiver<Modes>,
}

pub async fn run(args: Args) -> Result<()> {
    let connection = args.target.connect().await?;
    let ledger = connection.ledger(&args.ledger)?.1;
    let mut partitions = partitions::all_of(&connection, &ledger, "any").await?;
    if !args.partitions.is_empty() {
        let chosen = args.partitions.iter().map(|name| connection.partition(name)).collect::<Result<BTreeSet<_>>>()?;
        partitions.retain(|partition| chosen.contains(partition));
        ensure!(partitions.len() == chosen.len() && chosen.len() > 1, "name two or more partitions of {ledger}");
    }
    let limit = args.seconds.map_or(Duration::MAX, Duration::from_secs);
    let (sender, modes) = watch::channel(Modes::read(&connection, &ledger, Vec::new()).await?);
    tokio::spawn(modes::follow(connection.clone(), ledger.clone(), sender));
    let (pools, selling, families, resting, immovable) = Default::default();
    let feeds = vec![Feed::NOW.into(); partitions.len()];
    let mut rebalancer = Rebalancer {
        connection,
        ledger,
        partitions,
        args,
        pools,
        selling,
        families,
        resting,
        immovable,
        cursor: None,
        feeds,
        modes,
    };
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

impl Rebalancer {
    async fn round(&mut self) -> Result<()> {
        let Modes { opened, idle, unused } = self.modes.borrow().clone();
        self.take_on(opened);
        let mut names = self.next_page().await?;
        names.extend(self.just_sold(&[&idle[..], &unused].concat()).await?);
        names.extend(std::mem::take(&mut self.selling));
        let names: Vec<String> = names.into_iter().collect();
        let mut wanted = BTreeMap::<Transfer, Vec<String>>::new();
        for names in names.chunks(POOLS_PER_CHUNK_MAX) {
            self.observe(names, &idle).await?;
        }
        let mut together = BTreeMap::<Family, BTreeMap<String, Vec<Transfer>>>::new();
        for name in names {
            let Watched { demands, is_shared, .. } = &self.pools[&name];
            let transfers = if *is_shared { Vec::new() } else { transfers(demands) };
            if !is_shared && demands.iter().any(PoolDemand::is_selling) && self.selling.len() < SELLING_POOLS_MAX {
                self.selling.insert(name.clone());
            }
            let Some(first) = transfers.first() else { continue };
            match self.family_of(&name, first.to).await? {
                Some(family) => _ = together.entry(family).or_default().insert(name, transfers),
                None => {
                    transfers.into_iter().for_each(|transfer| wanted.entry(transfer).or_default().push(name.clone()))
                }
            }
        }
        let mut moves = Vec::new();
        self.resting.retain(|_, since| since.elapsed() < FAMILY_REST);
        for (family, transfers) in together {
            moves.extend(self.family_moves(family, transfers).await?);
        }
        for (transfer, pools) in wanted {
            for pools in pools.chunks(POOLS_PER_CHUNK_MAX.min(UNITS_PER_MOVE_MAX / transfer.count as usize)) {
                moves.push(self.move_of(transfer, pools.to_vec())?);
            }
        }
        // The move that has just emptied a partition may be what made it solo, so this is asked after the counts.
        if moves.iter().any(|planned| planned.to != self.ledger) {
            let idle = Modes::read(&self.connection, &self.ledger, self.partitions.clone()).await?.idle;
            moves.retain(|planned| !idle.contains(&planned.to));
        }
        self.send(moves).await
    }

    /// Adds the partitions that have opened since the last round, unless the user has chosen some.
    fn take_on(&mut self, mut opened: Vec<String>) {
        let known = BTreeSet::from_iter(&self.partitions);
        opened.retain(|name| self.args.partitions.is_empty() && !known.contains(name));
        self.partitions.extend(opened);
        self.feeds.resize(self.partitions.len(), Feed::NOW.into());
    }

    /// A pool that ran low before the feeds were followed is judged by its first bookings in the partition `at`.
    async fn family_of(&mut self, pool: &str, at: usize) -> Result<Option<Family>> {
        if !self.families.has_seen_sales(pool) {
            let (ledger, partition, limit) =
                (self.ledger.clone(), Some(self.partitions[at].clone()), Some(SINGLE_SALES_MIN));
            let list = ListBookings { ledger, pools: vec![pool.into()], partition, limit, ..ListBookings::default() };
            let bookings = self.read(Operation::ListBookings(list)).await?.bookings;
            bookings.iter().flatten().for_each(|listed| self.families.observe(&listed.details.holds));
        }
        Ok(self.families.of(pool))
    }

    /// The family's pools that have units in a partition, unless they are too many to move at once.
    async fn members(&self, family: &Family, at: usize) -> Result<Option<Vec<PoolCounts>>> {
        let mut members = Vec::new();
        for name in family {
            let mut search = match name.ends_with('/') {
                true => Search { prefix: Some(name.clone()), ..Search::default() },
                false => Search { pools: vec![name.clone()], ..Search::default() },
            };
            let is_member = |c: &PoolCounts| directory(&c.pool) == name && c.free + c.booked + c.pending + c.closed > 0;
            loop {
                let page = self.search(&self.partitions[at], search.clone()).await?;
                members.extend(page.pools.into_iter().flatten().filter(is_member));
                if members.len() > POOLS_PER_OPERATION_MAX {
                    return Ok(None);
                }
                search.cursor = page.next;
                if search.cursor.is_none() {
                    break;
                }
            }
        }
        Ok(Some(members))
    }

    /// What becomes of the transfers that some pools of one family want: each unit moves in all of the family's pools.
    async fn family_moves(&mut self, family: Family, wanted: BTreeMap<String, Vec<Transfer>>) -> Result<Vec<Move>> {
        if self.resting.contains_key(&family) {
            return Ok(Vec::new());
        }
        let (mut routes, mut moves) = (BTreeMap::<(usize, usize), u32>::new(), Vec::new());
        for &Transfer { from, to, count } in wanted.values().flatten() {
            routes.entry((from, to)).and_modify(|most| *most = count.max(*most)).or_insert(count);
        }
        let totals = |members: &[PoolCounts]| Totals {
            free: members.iter().map(|counts| u64::from(counts.free)).sum(),
            booked: members.iter().map(|counts| u64::from(counts.booked + counts.pending)).sum(),
        };
        for ((from, to), count) in routes {
            let Some((source, destination)) = self.members(&family, from).await?.zip(self.members(&family, to).await?)
            else {
                self.give_up(&family, &format!("they are more than {POOLS_PER_OPERATION_MAX}"));
                continue;
            };
            let is_alone = source.len() == 1 && destination.iter().all(|counts| counts.pool == source[0].pool);
            let is_ours = |counts: &PoolCounts| !counts.shared && counts.pool.starts_with(&self.args.prefix);
            if !source.iter().all(is_ours) || !(is_alone || is_one_sided(totals(&source), totals(&destination))) {
                continue;
            }
            let there = BTreeSet::from_iter(destination.iter().map(|counts| &counts.pool));
            let was_there = |pool: &String| {
                there.contains(pool) || self.pools.get(pool).is_some_and(|seen| seen.stocked.get(to) == Some(&true))
            };
            let goes = |c: &&PoolCounts| c.free > 0 && (!self.args.partitions.is_empty() || was_there(&c.pool));
            let pools = Vec::from_iter(source.iter().filter(goes).map(|counts| counts.pool.clone()));
            if pools.is_empty() {
                continue;
            }
            let in_all = Search { pools: pools.clone(), same_units: true, ..Search::default() };
            if self.search(&self.partitions[from], in_all).await?.free.is_some_and(|free| free.count() > 0) {
                let count = count.min(moved_units(pools.len()).most as u32);
                moves.push(Move { same_units: true, ..self.move_of(Transfer { from, to, count }, pools)? });
            } else if self.families.is_guess(&family) {
                // Pools with no unit in common, such as a train's classes, are no nights of the same rooms.
                for (pool, transfers) in &wanted {
                    for &transfer in transfers.iter().filter(|transfer| (transfer.from, transfer.to) == (from, to)) {
                        moves.push(self.move_of(transfer, vec![pool.clone()])?);
                    }
                }
            } else {
                self.give_up(&family, &format!("no unit is free in all of them in {}", self.partitions[from]));
            }
        }
        self.resting.extend(moves.is_empty().then(|| (family, Instant::now())));
        Ok(moves)
    }

    fn give_up(&mut self, family: &Family, why: &str) {
        if self.immovable.insert(family.clone()) {
            let names = printable(&Vec::from_iter(family.iter().map(String::as_str)).join(", "));
            eprintln!("The pools of {names} are sold together, and can't be moved: {why}");
        }
    }

    fn move_of(&self, Transfer { from, to, count }: Transfer, pools: Vec<String>) -> Result<Move> {
        let (key, from, to) = (random_key()?, self.partitions[from].clone(), self.partitions[to].clone());
        Ok(Move { key, ledger: self.ledger.clone(), pools, count: Some(count), from, to, ..Move::default() })
    }

    /// The base chain knows every pool, since all stock is made there. Those that it no longer lists are retired.
    async fn next_page(&mut self) -> Result<BTreeSet<String>> {
        let (prefix, cursor) = (Some(self.args.prefix.clone()), self.cursor.clone());
        let page = self.search(&self.ledger, Search { prefix, cursor, ..Search::default() }).await?;
        let listed: BTreeSet<_> = page.pools.into_iter().flatten().map(|counts| counts.pool).collect();
        let after = std::mem::replace(&mut self.cursor, page.next).map_or(Bound::Unbounded, Bound::Excluded);
        let covered = (after, self.cursor.clone().map_or(Bound::Unbounded, Bound::Included));
        self.pools.extract_if(covered, |name, _| !listed.contains(name)).for_each(drop);
        listed.iter().for_each(|pool| self.families.note_listed(pool));
        if self.cursor.is_none() {
            self.families.tidy(&self.args.prefix);
        }
        Ok(listed)
    }

    /// The sweep alone would take a minute to notice a rush among a million pools. A feed that is ahead by more than a
    /// page is skipped to its end, since a pool in a rush will show again. An idle partition sells nothing, and a gateway
    /// that started meanwhile can't read its feed.
    async fn just_sold(&mut self, idle: &[String]) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for (at, partition) in self.partitions.iter().cloned().enumerate().filter(|(_, name)| !idle.contains(name)) {
            let (ledger, cursor) = (Some(self.ledger.clone()), Some(self.feeds[at].clone()));
            let page = self
                .read(Operation::Feed(Feed { partition, ledger, cursor, limit: Some(PAGE_MAX), follow: false }))
                .await?;
            self.feeds[at] = page.next.filter(|_| page.more != Some(true)).unwrap_or(Feed::NOW.into());
            page.changes.iter().flatten().for_each(|change| self.families.observe(&change.holds));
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
        self.connection.read_as(&self.ledger, request).await
    }

    async fn observe(&mut self, names: &[String], idle: &[String]) -> Result<()> {
        let mut pages = Vec::new();
        for partition in &self.partitions {
            let page = self.search(partition, Search { pools: names.to_vec(), ..Search::default() }).await?;
            let counts = page.pools.into_iter().flatten().map(|c| (c.pool, (c.free, c.booked + c.pending, c.shared)));
            pages.push(counts.collect::<BTreeMap<_, _>>());
        }
        let (now, count, named) = (Instant::now(), self.partitions.len(), !self.args.partitions.is_empty());
        for name in names {
            let new = || Watched { demands: Vec::new(), stocked: Vec::new(), read_at: now, is_shared: false };
            let Watched { demands, stocked, read_at, is_shared } = self.pools.entry(name.clone()).or_insert_with(new);
            demands.resize(count, PoolDemand::default());
            stocked.resize(count, named);
            *is_shared = pages.iter().any(|page| page.get(name).is_some_and(|(.., shared)| *shared));
            for (at, page) in pages.iter().enumerate() {
                let (free, booked, _) = page.get(name).copied().unwrap_or_default();
                stocked[at] |= free + booked > 0;
                demands[at].open = stocked[at] && !idle.contains(&self.partitions[at]);
                demands[at].observe(free, booked, now - *read_at);
            }
            *read_at = now;
        }
        Ok(())
    }

    async fn send(&self, moves: Vec<Move>) -> Result<()> {
        let route = |op: &Move| (Some(op.key.clone()), (op.from.clone(), op.to.clone()));
        let destinations: BTreeMap<_, _> = moves.iter().map(route).collect();
        let report = |outcome: &Outcome| {
            let Some((from, to)) = destinations.get(&outcome.key) else { return };
            for hold in &outcome.holds {
                let (pool, units) = (&hold.pool, hold.units.len());
                match self.args.target.json {
                    true => println!("{}", json!({ "pool": pool, "units": units, "from": from, "to": to })),
                    false => println!("Moved {units} of {} from {from} to {to}", printable(pool)),
                }
            }
        };
        ensure_none_barred(&send_parts(&self.connection, moves.into_iter().map(Operation::Move), report).await?)
    }
}
