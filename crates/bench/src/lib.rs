//! `chimera bench`: open-loop load through the public HTTP API.
//!
//! A [`workload`] or a trace gives [`source::Lane`]s, each a thread with its own stream to a region's gateway. Lanes write
//! every attempt to the history and tally their waits, and the tallies add up to the [`report`].

pub mod args;
mod cast;
mod churn;
mod cpu;
mod lane;
mod load;
mod offers;
pub mod report;
pub mod routes;
mod session;
pub mod source;
mod survey;
mod trace;
mod traffic;
pub mod workload;

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_harness::History;
use signal_hook::consts::{SIGINT, SIGTERM};

pub use args::Args;
use report::Report;
use routes::Routes;
use session::{Clock, Session};

/// Written at once, a history's tens of megabytes a second would delay the syncs of validators that share the disk.
const HELD_HISTORY_BYTES_MAX: usize = 2 << 30;

/// Blocks until the run is over. An interrupt ends it early, with its history and report, and a second at once.
pub fn run(args: Args) -> Result<ExitCode> {
    if !args.merge.is_empty() {
        let report = Report::merge(&args.merge)?.counting_from(args.from);
        publish(&report, args.report.as_deref().map(create_report).transpose()?)?;
        return Ok(ExitCode::SUCCESS);
    }
    let routes = Routes::new(&args.target, Duration::from_millis(args.patience_ms))?;
    if args.list_unserved {
        ensure!(args.workload == Some(args::Workload::Combinations), "--list-unserved is for --workload combinations");
        let mix = survey::mix(&routes, args.shape.seed)?;
        mix.combinations.iter().filter(|wanted| !wanted.is_served).for_each(|wanted| println!("{}", wanted.name));
        return Ok(ExitCode::SUCCESS);
    }
    let load = load::Load::prepare(&args, &routes)?;
    let report_file = args.report.as_deref().map(create_report).transpose()?;
    let mut session = Session {
        routes,
        clock: Clock::new(args.start_at.is_some()),
        history: args.history.as_deref().map(|path| History::create(path, HELD_HISTORY_BYTES_MAX)).transpose()?,
        keeps_certificates: args.certificates,
        interrupted: watch_signals()?,
    };
    let outcome = load.run(&mut session).and_then(|(measurements, aftermath)| {
        let report = Report::new(measurements).counting_from(args.from);
        publish(&report, report_file)?;
        ensure!(report.unverified == 0, "the certificate did not verify in {} of the answers", report.unverified);
        aftermath
    });
    session.history.take().map_or(Ok(()), History::finish)?;
    outcome.map(|()| ExitCode::SUCCESS)
}

fn create_report(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot write the report to {}", path.display()))
}

fn publish(report: &Report, file: Option<File>) -> Result<()> {
    if let Some(mut file) = file {
        writeln!(file, "{}", serde_json::to_string_pretty(report)?).context("cannot write the report")?;
    }
    // A closed pipe must not cost the history.
    let _ = write!(std::io::stdout(), "{report}");
    Ok(())
}

fn watch_signals() -> Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    Ok(interrupted)
}
