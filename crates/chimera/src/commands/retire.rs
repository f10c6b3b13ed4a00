//! `chimera retire`: closes pools for good, by name or by a pattern such as a past date.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use chimera_ops::limits::PAGE_MAX;
use chimera_ops::{Consistency, Operation, Request, Retire, Search, Status, nfc};
use chimera_types::Hash;
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;

use super::bulk::{self, POOLS_PER_CHUNK_MAX};
use super::output::{counted, headline, print_json, printable, show, succeeded};
use super::target::{Connection, Operator};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "POOL", required_unless_present_any = ["prefix", "containing"])]
    #[arg(conflicts_with_all = ["prefix", "containing", "dry_run"])]
    pools: Vec<String>,
    /// Every pool whose name starts with this
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Every pool whose name has this in it, such as /2027-07-14
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    containing: Option<String>,
    /// Only lists the pools that match
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    by: Operator,
}

pub async fn run(Args { pools, prefix, containing, dry_run, by }: Args) -> Result<ExitCode> {
    let (connection, ledger, key) = by.connect()?;
    if !pools.is_empty() {
        return show(&connection.send(Operation::Retire(Retire { key, ledger, pools })).await?, by.target.json);
    }
    let pools = matching(&connection, &ledger, prefix.unwrap_or_default(), &containing.unwrap_or_default()).await?;
    if !dry_run {
        retire(&connection, &ledger, &key, &pools).await.context("some pools may be left; run the command again")?;
    }
    match (by.target.json, dry_run) {
        (true, _) => print_json(&json!({ "ledger": ledger, "pools": pools, "dry_run": dry_run }))?,
        (false, false) => println!("Retired {}.", counted(pools.len(), "pool")),
        (false, true) => {
            pools.iter().for_each(|pool| println!("{}", printable(pool)));
            eprintln!("Found {}. Nothing was retired.", counted(pools.len(), "pool"));
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The base chain lists every pool that isn't retired. Only the first page asks a quorum: the rest follow its token.
async fn matching(connection: &Connection, ledger: &str, prefix: String, part: &str) -> Result<Vec<String>> {
    let (prefix, limit, part) = (Some(prefix), Some(PAGE_MAX), nfc(part));
    let mut search = Search { partition: ledger.into(), ledger: ledger.into(), prefix, limit, ..Search::default() };
    let mut pools = Vec::new();
    loop {
        let consistency = search.cursor.is_some().then_some(Consistency::Local);
        let request = Request { consistency, ..Operation::Search(search.clone()).into() };
        let page = succeeded(connection.send(request).await?)?;
        pools.extend(page.pools.into_iter().flatten().map(|counts| counts.pool).filter(|pool| pool.contains(&*part)));
        search.cursor = page.next;
        if search.cursor.is_none() {
            return Ok(pools);
        }
    }
}

/// A second run finds other pools left, so a chunk's key comes from its contents and not from its position.
async fn retire(connection: &Connection, ledger: &str, key: &str, pools: &[String]) -> Result<()> {
    let operation = |pools: &[String]| {
        let key = format!("retire-{}", hex::encode(&Hash::of("chimera/1/retire", &(key, pools)).0[..16]));
        Operation::Retire(Retire { key, ledger: ledger.into(), pools: pools.to_vec() })
    };
    let (operations, mut refusals) = (pools.chunks(POOLS_PER_CHUNK_MAX).map(operation).collect(), Vec::new());
    let note = |outcome: chimera_ops::Outcome| refusals.extend((outcome.status == Status::Refused).then_some(outcome));
    bulk::write(connection, "Retiring", operations, note).await?;
    ensure!(refusals.is_empty(), headline(&refusals[0]));
    Ok(())
}
