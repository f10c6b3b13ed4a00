//! `chimera capacity`: a supplier says how many units of some pools may be booked.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use chimera_ops::{Operation, SetCapacity};

use super::control::Selection;
use super::ending::Undone;
use super::output::counted;
use super::{catalog, manifest};
use crate::tables::{UNITS_MAX, VERSION_MAX};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("count").required(true)))]
pub struct Args {
    /// The most that may be booked of each pool, with those that are booked already
    #[arg(long, group = "count", value_name = "COUNT", value_parser = clap::value_parser!(u32).range(..=i64::from(UNITS_MAX)))]
    units: Option<u32>,
    /// Ends the pools' counts, and leaves them the units that they have
    #[arg(long, group = "count")]
    lift: bool,
    /// A number that grows with each count. A pool that has had a higher one is left as it is
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..=VERSION_MAX))]
    version: u64,
    #[command(flatten)]
    selection: Selection,
}

pub async fn run(Args { units, lift, version, selection }: Args) -> Result<ExitCode> {
    let selected = selection.resolve(false).await?;
    // The ledger judges each operation by itself, and several may be needed.
    if !lift && (selected.ensure_any()?.pools.len() > 1 || selected.dry_run) {
        let (connection, ledger) = (&selected.connection, &selected.ledger);
        let pools = manifest::count(connection, ledger, ledger, &selected.pools).await?;
        let unshared = Vec::from_iter(pools.iter().filter(|of| !of.shared).map(|of| &*of.pool));
        let off_sale = catalog::unlisted(connection, ledger, unshared.iter().copied().collect(), false).await?;
        let unshared = Vec::from_iter(unshared.into_iter().filter(|pool| !off_sale.contains(pool)));
        let problem = format!(
            "only a shared pool has a count, so this run changed nothing. First use `chimera rules --shared` on {}{}",
            counted(unshared.len(), "pool"),
            catalog::listing(unshared.iter().copied())
        );
        ensure!(unshared.is_empty(), Undone::Refused(problem));
    }
    let operation =
        |key, ledger, pools| Operation::SetCapacity(SetCapacity { key, ledger, pools, units, lift, version });
    selected.ensure_any()?.apply(if lift { "Lifted the count of" } else { "Set the count of" }, operation).await
}
