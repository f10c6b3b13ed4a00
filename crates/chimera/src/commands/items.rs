//! Commands that change a ledger's items: `move` and `withdraw`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use chimera_ops::limits::UNITS_PER_POOL_MAX;
use chimera_ops::*;
use serde::{Deserialize, Serialize};

use super::bulk::POOLS_PER_CHUNK_MAX;
use super::release::{Total, ensure_none_barred, release, send_parts};
use super::target::{Connection, Key, Operator, Target, part_key};
use crate::files::{self, PUBLIC};

const RECORD_FORMAT: u32 = 1;

/// Which free units to take from each pool. With neither flag, all of them.
#[derive(clap::Args)]
#[group(multiple = false)]
struct Amount {
    /// Up to this many from each pool [default: every free unit]
    #[arg(long)]
    count: Option<u32>,
    /// These from each pool, such as 0-19,25
    #[arg(long, value_name = "RANGES")]
    units: Option<String>,
}

impl Amount {
    /// Whether it takes one operation after another to get every unit.
    fn needs_rounds(&self, conditions: &Conditions) -> bool {
        conditions.same_units && self.count.is_none() && self.units.is_none()
    }

    fn split(self, conditions: &Conditions, pools: &[String]) -> (Option<u32>, Option<UnitList>) {
        // The pools of the same units can't be split, so each operation takes as many as it can of them all.
        let most = if conditions.same_units { limits::moved_units(pools.len()).most } else { UNITS_PER_POOL_MAX };
        let all = self.units.is_none().then_some(most as u32);
        (self.count.or(all), self.units.map(UnitList::Ranges))
    }
}

#[derive(clap::Args)]
struct Conditions {
    /// The same units from every pool, such as one seat in each sector or one room on each night
    #[arg(long)]
    same_units: bool,
    /// Nothing, unless all that --count or --units asks for is free in every pool
    #[arg(long, requires = "Amount")]
    all_or_none: bool,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    #[arg(value_name = "POOL", required_unless_present_any = ["all", "back"])]
    pools: Vec<String>,
    #[arg(long, required_unless_present = "back")]
    ledger: Option<String>,
    #[arg(long, value_name = "PARTITION", required_unless_present = "back")]
    from: Option<String>,
    /// [default: home, to the ledger's base chain]
    #[arg(long, value_name = "PARTITION")]
    to: Option<String>,
    #[command(flatten)]
    amount: Amount,
    #[command(flatten)]
    conditions: Conditions,
    /// Every free unit of every pool
    #[arg(long, conflicts_with_all = ["pools", "count", "units", "Conditions"])]
    all: bool,
    /// With --all: a new file that lists what moved
    #[arg(long, value_name = "FILE", conflicts_with = "pools")]
    record: Option<PathBuf>,
    /// Sends back what that file lists, as far as it is still free
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["pools", "ledger", "from", "to", "count", "units", "Conditions", "all", "record"])]
    back: Option<PathBuf>,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    target: Target,
}

/// What `move --all` moved.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    format: u32,
    /// Present until the move is finished, so that running it again continues it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unfinished_key: Option<String>,
    ledger: String,
    from: String,
    to: String,
    moved: Vec<Lot>,
}

impl Record {
    fn read(path: &Path) -> Result<Record> {
        let record: Record = files::read_json(path)?;
        ensure!(record.format == RECORD_FORMAT, "{} has format {}, not {RECORD_FORMAT}", path.display(), record.format);
        Ok(record)
    }

    /// Claims the file before anything moves, and returns the key to move under.
    fn begin(&self, path: &Path) -> Result<String> {
        if !path.exists() {
            files::create(path, &files::json_text(self)?, PUBLIC)?;
        }
        let Record { unfinished_key, ledger, from, to, .. } = Record::read(path)?;
        let key = unfinished_key.filter(|_| (&ledger, &from, &to) == (&self.ledger, &self.from, &self.to));
        key.with_context(|| format!("{} records an earlier move; choose another file", path.display()))
    }
}

pub async fn move_items(args: MoveArgs) -> Result<ExitCode> {
    let MoveArgs { pools, ledger, from, to, amount, conditions, all, record, back, key: given, target } = args;
    let (connection, key) = (given.connect(&target).await?, given.or_random()?);
    // A record keeps the key itself.
    if record.is_none() {
        given.announce(&key);
    }
    let Some((ledger, from)) = ledger.zip(from) else {
        return move_back(&connection, &back.context("give --ledger and --from")?, &key, target.json).await;
    };
    let ledger = connection.ledger(&ledger)?.1;
    let (from, to) = (connection.partition(&from)?, connection.partition(to.as_ref().unwrap_or(&ledger))?);
    let route = Move { key, ledger, from, to, ..Move::default() };
    if all {
        return move_all(&connection, route, record.as_deref(), target.json).await;
    }
    let extent = (amount.count, amount.needs_rounds(&conditions));
    let ((count, units), Conditions { same_units, all_or_none }) = (amount.split(&conditions, &pools), conditions);
    release(
        &connection,
        Operation::Move(Move { pools, count, units, same_units, all_or_none, ..route }),
        extent,
        target.json,
    )
    .await
}

async fn move_all(connection: &Connection, route: Move, path: Option<&Path>, json: bool) -> Result<ExitCode> {
    let Move { key, ledger, from, to, .. } = route.clone();
    let mut record =
        Record { format: RECORD_FORMAT, unfinished_key: Some(key.clone()), ledger, from, to, moved: vec![] };
    let key = path.map(|path| record.begin(path)).transpose()?.unwrap_or(key);
    let page = |page: u32| {
        Operation::Move(Move { key: part_key(&key, '/', page), all: true, page: Some(page), ..route.clone() })
    };
    let (mut pages, mut unsettled) = (0, false);
    let mut result = send_parts(connection, [page(0)], |outcome| {
        pages = pages.max(outcome.pages.unwrap_or(0));
        unsettled |= outcome.unsettled;
        record.moved.extend_from_slice(&outcome.moved);
    })
    .await;
    if let Ok(first) = result {
        result = send_parts(connection, (1..pages).map(page), |outcome| {
            unsettled |= outcome.unsettled;
            record.moved.extend_from_slice(&outcome.moved);
        })
        .await
        .map(|later| [first, later].concat());
    }
    let refusals = result.with_context(|| format!("the move is unfinished; repeat the command with --key {key}"))?;
    record.unfinished_key = None;
    path.map(|path| files::replace(path, &files::json_text(&record)?, PUBLIC)).transpose()?;
    let mut total = Total { unsettled, ..Total::default() };
    record.moved.iter().for_each(|lot| total.add_lot(&lot.pool, lot.units.len()));
    let code = total.report(&Operation::Move(route), json)?;
    ensure_none_barred(&refusals).map(|()| code)
}

async fn move_back(connection: &Connection, path: &Path, key: &str, json: bool) -> Result<ExitCode> {
    let Record { unfinished_key, ledger, from, to, moved, .. } = Record::read(path)?;
    ensure!(unfinished_key.is_none(), "the move in {} is unfinished; first repeat its command", path.display());
    let route = Move { ledger, from: to, to: from, ..Move::default() };
    let mut pools_by_units = BTreeMap::<(String, usize), Vec<String>>::new();
    for Lot { pool, units } in moved {
        for runs in units.runs().chunks(limits::RANGES_MAX) {
            let part: Units = runs.iter().copied().collect();
            pools_by_units.entry((part.to_string(), part.len())).or_default().push(pool.clone());
        }
    }
    let mut moves = Vec::new();
    for ((units, count), pools) in &pools_by_units {
        for pools in pools.chunks(POOLS_PER_CHUNK_MAX.min(limits::UNITS_PER_MOVE_MAX / count)) {
            let (key, units) = (part_key(key, '/', moves.len()), Some(UnitList::Ranges(units.clone())));
            moves.push(Move { key, pools: pools.to_vec(), units, ..route.clone() });
        }
    }
    let mut total = Total::default();
    let sent = send_parts(connection, moves.into_iter().map(Operation::Move), |outcome| total.add(outcome));
    let refusals =
        sent.await.with_context(|| format!("the move is unfinished; repeat the command with --key {key}"))?;
    let code = total.report(&Operation::Move(route), json)?;
    ensure_none_barred(&refusals).map(|()| code)
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    #[arg(required = true, value_name = "POOL")]
    pools: Vec<String>,
    #[arg(long)]
    partition: String,
    #[command(flatten)]
    amount: Amount,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    by: Operator,
}

pub async fn withdraw(WithdrawArgs { pools, partition, amount, conditions, by }: WithdrawArgs) -> Result<ExitCode> {
    let extent = (amount.count, amount.needs_rounds(&conditions));
    let ((connection, ledger, key), (count, units)) = (by.connect().await?, amount.split(&conditions, &pools));
    let (Conditions { same_units, all_or_none }, partition) = (conditions, connection.partition(&partition)?);
    by.key.announce(&key);
    let withdraw = Withdraw { key, ledger, pools, count, units, same_units, all_or_none, partition };
    release(&connection, Operation::Withdraw(withdraw), extent, by.target.json).await
}
