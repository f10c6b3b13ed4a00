use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use chimera_sim::{Path, RUNS_FOR_COVERAGE, run, survey};
use clap::Parser;
use indicatif::ProgressBar;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates Chimera under faults, and checks its promises.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints all that happens in one seed.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let passed = if args.count == 1 { run_one(&args) } else { run_many(&args) };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_one(args: &Args) -> bool {
    let result = run(args.seed, args.trace);
    match &result {
        Ok(report) => println!("seed {} passed: {} events, digest {}", args.seed, report.events, report.digest),
        Err(failure) => println!("{failure}"),
    }
    result.is_ok()
}

fn run_many(args: &Args) -> bool {
    let threads = args.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let (progress, started) = (ProgressBar::new(args.count), Instant::now());
    let survey = survey(args.seed..args.seed.saturating_add(args.count), threads, |result| {
        progress.inc(1);
        if let Err(failure) = result {
            progress.suspend(|| println!("{failure}"));
        }
    });
    progress.finish_and_clear();
    println!("runs that reached each path:");
    Path::ALL.iter().for_each(|&path| println!("{:>9} {path:?}", survey.coverage.count(path)));
    let unreached = if args.count < RUNS_FOR_COVERAGE { Vec::new() } else { survey.coverage.unreached() };
    if !unreached.is_empty() {
        println!("never reached: {unreached:?}");
    }
    println!("{} events in {:.1?}", survey.events, started.elapsed());
    println!("{} passed, {} failed", survey.passed, survey.failures.len());
    survey.failures.is_empty() && unreached.is_empty()
}
