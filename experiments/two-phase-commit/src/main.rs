//! Offers the same open-loop trips to Chimera's bundles or to relayed two-phase commit, and prints one line of JSON.

mod port;
mod protocol;
mod shelves;
mod workload;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_bench::args::{Shape, TargetArgs};
use chimera_bench::routes::{Route, Routes};
use chimera_client::Client;
use clap::{Parser, ValueEnum};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use port::Port;
use protocol::{Isolation, Protocol, Relayer, Verdict};
use workload::{Traffic, Trip, Workload};

const PATIENCE: Duration = Duration::from_secs(60);
/// Time for every region's thread to start.
const LEAD_IN: Duration = Duration::from_millis(200);

/// Relayed two-phase commit on Chimera's base chains, beside its bundles.
#[derive(Parser)]
// The network's flags are those of `chimera bench`, and refer to two of its others.
#[command(args = ["merge", "trace"].map(|name| clap::Arg::new(name).long(name).hide(true)))]
struct Args {
    #[arg(long, value_enum)]
    traffic: Traffic,
    #[arg(long, value_enum)]
    protocol: Protocol,
    #[arg(long, value_enum, default_value = "escrow")]
    isolation: Isolation,
    /// Sends every trip to a relayer in this region, and not to one in its own
    #[arg(long, value_name = "REGION")]
    relayer: Option<String>,
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    shape: Shape,
}

/// Times count from the start of the load, and are those at which the traveler learns.
struct Ending<'a> {
    trip: &'a Trip,
    verdict: Verdict,
    decided: Duration,
    applied: Duration,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let target = Routes::new(&args.target, PATIENCE)?;
    let mut workload = Workload::new(args.traffic, &args.shape, target.regions.len())?;
    if args.protocol != Protocol::Bundle {
        workload.keep_stock_on_base_chains();
        if args.isolation == Isolation::Locks {
            workload.add_locks();
        }
    }
    runtime()?.block_on(shelves::stock(&target, &workload.stock)).context("cannot stock the pools")?;

    let start = Instant::now() + LEAD_IN;
    let endings = std::thread::scope(|scope| {
        let (args, target, trips) = (&args, &target, &workload.trips);
        let spawn = |region| scope.spawn(move || runtime()?.block_on(offer(args, target, region, trips, start)));
        let threads: Vec<_> = (0..target.regions.len()).map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("a region does not panic")).collect::<Result<Vec<_>>>()
    })?;
    let endings: Vec<_> = endings.into_iter().flatten().collect();

    let committed = endings.iter().filter(|ending| ending.verdict == Verdict::Committed);
    runtime()?.block_on(shelves::audit(&target, &workload.stock, committed.map(|ending| &ending.trip.book)))?;
    println!("{}", report(&args, &endings));
    Ok(())
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// Starts each of a region's trips when it is due, whatever became of the earlier ones.
async fn offer<'a>(
    args: &Args,
    target: &Routes,
    region: usize,
    trips: &'a [Trip],
    start: Instant,
) -> Result<Vec<Ending<'a>>> {
    let home = &target.regions[region];
    let place = args.relayer.as_ref().unwrap_or(home);
    let gateway = target.regions.iter().position(|name| name == place).context("no gateway is in that region")?;
    let round_trip_ms = if place == home { Some(0) } else { target.network().round_trip_ms(home, place) };
    let one_way = Duration::from_millis(round_trip_ms.context("the genesis lacks that round trip")?.into()) / 2;
    let port = Port::open(Client::new(target.config(gateway, &Route::Gateways)?)?);

    let mut running = Vec::new();
    for trip in trips.iter().filter(|trip| trip.region == region) {
        let arrival = start + trip.due + one_way;
        if Instant::now() < arrival {
            tokio::time::sleep_until(arrival.into()).await;
        }
        let relayer = Relayer { port: port.clone(), isolation: args.isolation, trip: trip.book.clone() };
        let protocol = args.protocol;
        running.push((trip, tokio::spawn(async move { (relayer.run(protocol).await, Instant::now()) })));
    }
    let mut endings = Vec::new();
    for (trip, task) in running {
        let (result, applied) = task.await?;
        let (verdict, decided) = result?;
        endings.push(Ending { trip, verdict, decided: decided - start + one_way, applied: applied - start + one_way });
    }
    Ok(endings)
}

fn report(args: &Args, endings: &[Ending]) -> Value {
    // A system that falls behind answers over a longer time than the load lasts.
    let times = || endings.iter().map(|ending| ending.applied);
    let answering = times().max().unwrap_or_default() - times().min().unwrap_or_default();
    let seconds = answering.as_secs_f64().max(args.shape.seconds);
    let per_second = |count: usize| (count as f64 / seconds * 10.0).round() / 10.0;
    let with = |verdict| endings.iter().filter(move |ending| ending.verdict == verdict);
    let wait_ms = |end: fn(&Ending) -> Duration, percent: usize| {
        let mut waits: Vec<_> = with(Verdict::Committed).map(|ending| end(ending) - ending.trip.due).collect();
        waits.sort();
        waits.get(waits.len() * percent / 100).map(Duration::as_millis)
    };
    json!({
        "traffic": name(args.traffic),
        "protocol": name(args.protocol),
        "isolation": (args.protocol != Protocol::Bundle).then(|| name(args.isolation)),
        "relayer": args.relayer,
        "answered_per_s": per_second(endings.len()),
        "committed_per_s": per_second(with(Verdict::Committed).count()),
        "aborted_per_s": per_second(with(Verdict::Aborted).count()),
        "refused_per_s": per_second(with(Verdict::Refused).count()),
        "decided_p50_ms": wait_ms(|ending| ending.decided, 50),
        "p50_ms": wait_ms(|ending| ending.applied, 50),
        "p99_ms": wait_ms(|ending| ending.applied, 99),
    })
}

fn name(value: impl ValueEnum) -> Option<String> {
    value.to_possible_value().map(|value| value.get_name().into())
}
