//! `chimera check`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use crate::{History, Inventory, Scope};

/// Checks a history against the promises. Exits with 0 only if it shows no violation.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// JSON Lines, with a line for each attempt
    pub history: PathBuf,
    /// CSV of the stock that was there, unsold, when the history began
    #[arg(long, value_name = "FILE")]
    pub inventory: Option<PathBuf>,
    /// The pools that no other client has used
    #[arg(long, value_enum, default_value_t)]
    pub scope: Scope,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

/// `read_inventory` is the import's own reader, so that both take the same files.
pub fn run(args: Args, read_inventory: impl FnOnce(&Path) -> Result<Inventory>) -> Result<ExitCode> {
    let inventory = args.inventory.as_deref().map(read_inventory).transpose()?;
    let history = File::open(&args.history).map_err(Into::into).and_then(History::read);
    let history = history.with_context(|| format!("cannot read {}", args.history.display()))?;
    ensure!(history.lines > 0, "{} is empty", args.history.display());
    let report = crate::check(&history, &inventory.unwrap_or_default(), args.scope);
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        println!("{report}");
    }
    // Freeing millions of small allocations would take longer than judging them did.
    std::mem::forget(history);
    Ok(if report.violations() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
