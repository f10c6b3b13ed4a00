//! A marketplace's commands: `book`, `cancel`, `confirm`, `booking` and `send`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_ops::{Amend, Book, BookingState, Effect, Leg, Operation, ReadBooking, Request, Units};

use super::output::{EXIT_REFUSED, printable, show};
use super::target::{Connection, Key, Target};
use crate::files;

const LOOKUP_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct BookArgs {
    /// LEDGER:POOL for one unit, LEDGER=COUNT:POOL for more, or LEDGER@UNITS:POOL for named ones, as in hotel@3-4:POOL.
    /// Neighbours that differ only in the pool make one leg
    #[arg(required = true, value_name = "LEG", value_parser = parse_leg)]
    legs: Vec<Leg>,
    #[arg(long)]
    traveler: Option<String>,
    /// Releases the units after this long, unless the booking is confirmed
    #[arg(long, value_name = "MS")]
    hold_ms: Option<u64>,
    /// The key of a booking that ends if and only if this one succeeds
    #[arg(long, value_name = "BOOKING")]
    replaces: Option<String>,
    /// Takes the same unit numbers from each pool of a leg, such as one room for every night
    #[arg(long)]
    same_units: bool,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    target: Target,
}

pub fn parse_leg(text: &str) -> Result<Leg> {
    let (head, pool) = text.split_once(':').context("write LEDGER:POOL")?;
    let (ledger, count, units) = match (head.split_once('='), head.split_once('@')) {
        (Some((ledger, count)), _) => (ledger, Some(count.parse().context("the count is not a number")?), None),
        (_, Some((ledger, units))) => (ledger, None, Some(units.parse::<Units>().map_err(anyhow::Error::msg)?)),
        _ => (head, Some(1), None),
    };
    let units = units.map(|units| units.iter().collect());
    Ok(Leg { ledger: ledger.to_lowercase(), pools: vec![pool.into()], count, units, ..Leg::default() })
}

pub async fn book(args: BookArgs) -> Result<ExitCode> {
    let BookArgs { legs, traveler, hold_ms, replaces, same_units, key, target } = args;
    let mut merged: Vec<Leg> = Vec::new();
    for leg in legs {
        let continues = |last: &&mut Leg| {
            (&last.ledger, last.count, &last.units) == (&leg.ledger, leg.count, &leg.units)
                && !last.pools.contains(&leg.pools[0])
        };
        match merged.last_mut().filter(continues) {
            Some(last) => last.pools.extend(leg.pools),
            None => merged.push(Leg { same_units, ..leg }),
        }
    }
    let book = Book { key: key.or_random()?, traveler, legs: merged, hold_ms, replaces };
    show(&target.connect()?.send(Operation::Book(book)).await?, target.json)
}

#[derive(clap::Args)]
pub struct BookingArgs {
    /// The booking's key
    booking: String,
    /// The booking's partition, such as hotel+rail
    #[arg(long)]
    partition: String,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct AmendArgs {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    of: BookingArgs,
}

/// `operation` is [`Operation::Cancel`] or [`Operation::Confirm`].
pub async fn amend(AmendArgs { key, of }: AmendArgs, operation: fn(Amend) -> Operation) -> Result<ExitCode> {
    let connection = of.target.connect()?;
    let (partition, booking) = (connection.partition(&of.partition)?, of.booking);
    let amend = Amend { key: key.or_random()?, partition: partition.clone(), booking: booking.clone() };
    let outcome = connection.send(operation(amend)).await?;
    let code = show(&outcome, of.target.json)?;
    // A repeated cancel finds the key that the first one preempted.
    if !matches!(outcome.effect, Some(Effect::Preempted | Effect::AlreadyCancelled)) {
        return Ok(code);
    }
    let name = printable(&booking);
    if let Some(home) = standing_elsewhere(&connection, &partition, &booking).await {
        eprintln!("No booking was cancelled: {name} stands in {home}. Repeat the command with --partition {home}");
        return Ok(EXIT_REFUSED.into());
    }
    if outcome.effect == Some(Effect::Preempted) {
        eprintln!("No booking was cancelled: {partition} has no {name}. One that arrives there will be refused.");
    }
    Ok(code)
}

/// Another partition in which the booking stands, of those that answer soon.
async fn standing_elsewhere(connection: &Connection, own: &str, booking: &str) -> Option<String> {
    let network = &connection.network;
    let others = network.partitions().map(|id| network.partition_name(id)).filter(|&name| name != own);
    let reads = others.map(async |partition| {
        let read = Operation::ReadBooking(ReadBooking { partition: partition.into(), booking: booking.into() });
        let outcome = tokio::time::timeout(LOOKUP_WAIT_MAX, connection.client.send(read)).await.ok()?.ok()?;
        let stands =
            matches!(outcome.booking?.state, BookingState::Booked | BookingState::Held | BookingState::Pending);
        stands.then(|| partition.to_owned())
    });
    futures_util::future::join_all(reads).await.into_iter().flatten().next()
}

pub async fn read(BookingArgs { booking, partition, target }: BookingArgs) -> Result<ExitCode> {
    let connection = target.connect()?;
    let read = ReadBooking { partition: connection.partition(&partition)?, booking };
    show(&connection.send(Operation::ReadBooking(read)).await?, target.json)
}

#[derive(clap::Args)]
pub struct SendArgs {
    /// An operation, as the HTTP API takes it
    file: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub async fn send(SendArgs { file, target }: SendArgs) -> Result<ExitCode> {
    let request = read_request(&file)?;
    // Most reads have no plain form of their own.
    let json = target.json || request.op.is_read();
    show(&target.connect()?.send(request).await?, json)
}

pub fn read_request(path: &std::path::Path) -> Result<Request> {
    Request::parse(files::read_text(path)?.as_bytes()).with_context(|| path.display().to_string())
}
