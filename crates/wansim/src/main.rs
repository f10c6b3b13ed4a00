use std::sync::Mutex;

use chimera_wansim::{Fault, Report, Scenario, run};
use clap::{Parser, ValueEnum};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Times bookings on a simulated network of 145 validators while machines fail.
#[derive(Parser)]
struct Args {
    /// The default is each fault in turn.
    #[arg(value_enum)]
    faults: Vec<Fault>,
    /// Runs of each fault, with successive seeds.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten)]
    scenario: Scenario,
}

fn main() {
    let args = Args::parse();
    let faults = if args.faults.is_empty() { Fault::value_variants() } else { &args.faults };
    let seeds = args.scenario.seed..args.scenario.seed + args.runs;
    let jobs = faults.iter().flat_map(|&fault| seeds.clone().map(move |seed| (fault, seed)));
    let (jobs, rows) = (Mutex::new(jobs.enumerate()), Mutex::new(Vec::new()));
    let next = || jobs.lock().expect("no run panics").next();
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((place, (fault, seed))) = next() {
                    let report = run(&Scenario { seed, ..args.scenario.clone() }, fault);
                    let name = fault.to_possible_value().map(|value| value.get_name().to_string()).unwrap_or_default();
                    rows.lock().expect("no run panics").push((place, format!("{name:<20} {seed:>4} {report}")));
                }
            });
        }
    });
    let mut rows = rows.into_inner().expect("no run panics");
    rows.sort();
    println!("{:<20} seed {}", "fault", Report::HEADINGS);
    rows.iter().for_each(|(_, row)| println!("{row}"));
}
