//! A marketplace's commands: `book`, `cancel`, `confirm`, `extend`, `booking` and `send`. Also an operator's `bookings`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_ops::{
    Amend, Attest, Book, BookingIn, Effect, ExtendHold, Leg, OnRevoke, Operation, ReadBooking, Reason, Replaces,
    Request, Status, Units,
};
use chimera_types::Hash;

use super::ending::of_repeat;
use super::output::{EXIT_PENDING, EXIT_REFUSED, printable, show};
use super::target::{Accept, Connection, Key, Target};
use super::whereabouts::{home_of, home_of_original, stands_elsewhere};
use crate::files;

/// A cancel whose booking had already ended has done its job, and looks only this long for another with the same key.
const NAMESAKE_WAIT_MAX: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct BookArgs {
    /// LEDGER:POOL for one unit, LEDGER=COUNT:POOL for more, or LEDGER@UNITS:POOL for named ones, as in hotel@3-4:POOL.
    /// LEDGER=keepN carries over leg N of the booking that this replaces, or only some of it, as in rail=keep0@40 or
    /// hotel=keep1:POOL. LEDGER=keepN+:POOL adds a pool to it, such as a night. Neighbours that differ only in the pool make one leg
    #[arg(required = true, value_name = "LEG", value_parser = parse_leg)]
    legs: Vec<Leg>,
    #[arg(long)]
    traveler: Option<String>,
    /// Releases the units after this long, unless the booking is confirmed
    #[arg(long, value_name = "MS")]
    hold_ms: Option<u64>,
    /// The key of a booking that ends if and only if this one succeeds. With a leg on a ledger that its partition lacks, it only
    /// loses the legs that aren't kept, and this one has only the new legs
    #[arg(long, value_name = "BOOKING")]
    replaces: Option<String>,
    /// The partition of that booking, such as air+hotel [default: the one that has its key]
    #[arg(long, requires = "replaces")]
    partition: Option<String>,
    /// 32 bytes in hexadecimal to bind into the certificate, such as the hash of a quoted price
    #[arg(long, value_name = "HEX")]
    terms: Option<Hash>,
    /// A leg's number, from 0, and the file with its supplier's offer
    #[arg(long = "offer", value_name = "NUMBER=FILE")]
    offers: Vec<String>,
    /// Whether a supplier's revocation ends the whole booking, or only the legs that it covers [default: bundle]
    #[arg(long, value_name = "bundle|leg", value_parser = |word: &str| serde_json::from_value::<OnRevoke>(word.into()))]
    on_revoke: Option<OnRevoke>,
    /// Takes the same unit numbers from each pool of a leg, such as one room for every night
    #[arg(long)]
    same_units: bool,
    /// Gives up the pending booking that has this --key and these arguments. If it has been made, shows it and exits with 3
    #[arg(long, requires = Key::ID)]
    give_up: bool,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

pub fn parse_leg(text: &str) -> Result<Leg> {
    let (head, pool) = cut(text, ':');
    let (head, units) = cut(head, '@');
    let (ledger, amount) = cut(head, '=');
    let units = units.map(str::parse::<Units>).transpose().map_err(anyhow::Error::msg)?;
    let (pools, units) = (Vec::from_iter(pool.map(String::from)), units.map(|units| units.iter().collect()));
    let leg = Leg { ledger: ledger.to_lowercase(), pools, units, ..Leg::default() };
    if let Some(number) = amount.and_then(|amount| amount.strip_prefix("keep")) {
        let keep =
            number.trim_end_matches('+').parse().context("write the leg's number after keep, as in hotel=keep1")?;
        ensure!(!number.ends_with('+') || pool.is_some(), "write the pool to add, as in hotel=keep1+:POOL");
        let (pools, add) =
            if number.ends_with('+') { (Vec::new(), leg.pools.clone()) } else { (leg.pools.clone(), Vec::new()) };
        return Ok(Leg { keep: Some(keep), pools, add, ..leg });
    }
    ensure!(pool.is_some(), "write LEDGER:POOL");
    ensure!(amount.is_none() || leg.units.is_none(), "give either a count or units");
    let count = amount.map(str::parse).transpose().context("the count is not a number")?;
    Ok(Leg { count: count.or(leg.units.is_none().then_some(1)), ..leg })
}

fn cut(text: &str, mark: char) -> (&str, Option<&str>) {
    text.split_once(mark).map_or((text, None), |(before, after)| (before, Some(after)))
}

/// Neighbours that differ only in the pool make one leg.
pub fn merge(legs: impl IntoIterator<Item = Leg>, same_units: bool) -> Vec<Leg> {
    let mut merged: Vec<Leg> = Vec::new();
    for leg in legs {
        let continues = |last: &&mut Leg| {
            (&last.ledger, last.keep, last.count, &last.units) == (&leg.ledger, leg.keep, leg.count, &leg.units)
                && (!leg.add.is_empty()
                    || leg.pools.first().is_some_and(|pool| !(last.pools.is_empty() || last.pools.contains(pool))))
        };
        match merged.last_mut().filter(continues) {
            Some(last) => _ = (last.pools.extend(leg.pools), last.add.extend(leg.add)),
            None => merged.push(leg),
        }
    }
    merged.iter_mut().for_each(|leg| leg.same_units = same_units && (leg.keep.is_none() || !leg.add.is_empty()));
    merged
}

pub async fn book(args: BookArgs) -> Result<ExitCode> {
    let BookArgs {
        legs,
        traveler,
        hold_ms,
        replaces,
        partition,
        terms,
        offers,
        on_revoke,
        same_units,
        give_up,
        key,
        accept,
        target,
    } = args;
    let mut merged = merge(legs, same_units);
    for given in &offers {
        let (number, file) = given.split_once('=').context("write --offer NUMBER=FILE")?;
        let leg = number.parse().ok().and_then(|number: usize| merged.get_mut(number));
        leg.with_context(|| format!("there is no leg {number}; they count from 0"))?.offer =
            Some(files::read_json(file.as_ref())?);
    }
    let replaces = replaces.map(Replaces::Key);
    let mut book = Book { key: key.or_random()?, traveler, legs: merged, hold_ms, replaces, terms, on_revoke, give_up };
    let connection = key.connect(&target).await?.accepting(accept);
    if let Some(booking) = book.original().cloned() {
        let home = match partition {
            Some(name) => Some(connection.partition(&name)?),
            None => home_of_original(&connection, &book, &booking).await?,
        };
        book.replaces = home.map(|partition| Replaces::In(BookingIn { partition, booking })).or(book.replaces);
    }
    key.announce(&book.key);
    let outcome = connection.send(Operation::Book(book)).await?;
    let code = show(&outcome, target.json)?;
    Ok(match outcome.status {
        Status::Refused if give_up => ExitCode::SUCCESS,
        Status::Committed if give_up => {
            let partition = outcome.partition.unwrap_or_default();
            eprintln!(
                "It was not given up, since it had been made. `chimera cancel` with --partition {partition} ends it."
            );
            EXIT_REFUSED.into()
        }
        _ if outcome.replaced.is_some_and(|old| old.status == Status::Refused) => {
            eprintln!("The new legs are booked, and the old ones still stand. Cancel those that aren't wanted.");
            EXIT_REFUSED.into()
        }
        _ => code,
    })
}

#[derive(clap::Args)]
pub struct BookingArgs {
    /// The booking's key
    booking: String,
    /// The booking's partition, such as hotel+rail [default: the one that has this key]
    #[arg(long)]
    partition: Option<String>,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    target: Target,
}

impl BookingArgs {
    async fn partition(&self, connection: &Connection) -> Result<String> {
        match &self.partition {
            Some(name) => connection.partition(name),
            None => home_of(connection, &self.booking).await,
        }
    }
}

#[derive(clap::Args)]
pub struct AmendArgs {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    of: BookingArgs,
}

#[derive(clap::Args)]
pub struct CancelArgs {
    /// Releases only these legs, numbered from 0, and keeps the rest
    #[arg(long, value_delimiter = ',', value_name = "NUMBERS")]
    legs: Option<Vec<u8>>,
    #[command(flatten)]
    amend: AmendArgs,
}

pub async fn cancel(CancelArgs { legs, amend: args }: CancelArgs) -> Result<ExitCode> {
    amend(args, |amend| Operation::Cancel(Amend { legs, ..amend })).await
}

/// `operation` makes a cancel or a confirm.
pub async fn amend(AmendArgs { key, of }: AmendArgs, operation: impl FnOnce(Amend) -> Operation) -> Result<ExitCode> {
    let connection = key.connect(&of.target).await?.accepting(of.accept);
    let (partition, booking) = (of.partition(&connection).await?, of.booking);
    let amend = Amend { key: key.or_random()?, partition: partition.clone(), booking: booking.clone(), legs: None };
    let operation = operation(amend);
    let names_legs = matches!(operation, Operation::Cancel(Amend { legs: Some(_), .. }));
    let outcome = connection.send(operation).await?;
    let code = show(&outcome, of.target.json)?;
    let found_nothing = outcome.reason == Some(Reason::Preempted) || outcome.effect == Some(Effect::Preempted);
    if !found_nothing
        && matches!(outcome.effect, None | Some(Effect::Released | Effect::Confirmed | Effect::AlreadyConfirmed))
    {
        return Ok(code);
    }
    let (name, was_here) = (printable(&booking), !found_nothing && outcome.effect != Some(Effect::WasRefused));
    let limit = if was_here { NAMESAKE_WAIT_MAX } else { Duration::MAX };
    let found = tokio::time::timeout(limit, stands_elsewhere(&connection, &partition, &booking)).await;
    match found {
        Ok(Ok(Some(home))) => {
            eprintln!("No booking was cancelled: {name} stands in {home}. Repeat the command with --partition {home}");
            return Ok(EXIT_REFUSED.into());
        }
        Ok(Err(error)) if !was_here => {
            eprintln!("No booking was cancelled, and {name} may stand in another partition: {error:#}");
            return Ok(EXIT_PENDING.into());
        }
        Ok(Err(_)) | Err(_) => {
            let ended = match outcome.effect {
                Some(Effect::AlreadyCancelled) if names_legs => format!("Those legs of {name} were released before"),
                _ => format!("{name} has ended"),
            };
            eprintln!("{ended} in {partition}. Not all other partitions could be asked for a booking with that key.")
        }
        Ok(Ok(None)) if found_nothing => {
            eprintln!("No booking was cancelled: {partition} has no {name}. One that arrives there will be refused.")
        }
        Ok(Ok(None)) => {}
    }
    Ok(code)
}

#[derive(clap::Args)]
pub struct ExtendArgs {
    /// How long the hold is to last in all, counted from its booking
    #[arg(long, value_name = "MS")]
    hold_ms: u64,
    #[command(flatten)]
    amend: AmendArgs,
}

pub async fn extend(ExtendArgs { hold_ms, amend: AmendArgs { key, of } }: ExtendArgs) -> Result<ExitCode> {
    let connection = key.connect(&of.target).await?.accepting(of.accept);
    let partition = of.partition(&connection).await?;
    let extend = ExtendHold { key: key.or_random()?, partition, booking: of.booking, hold_ms };
    show(&connection.send(Operation::Extend(extend)).await?, of.target.json)
}

#[derive(clap::Args)]
pub struct ReadArgs {
    /// For an operator: shows this ledger's legs of the booking of --account
    #[arg(long, requires = "account")]
    ledger: Option<String>,
    #[arg(long, requires = "ledger")]
    account: Option<String>,
    #[command(flatten)]
    of: BookingArgs,
}

pub async fn read(ReadArgs { ledger, account, of }: ReadArgs) -> Result<ExitCode> {
    let connection = of.target.connect().await?.accepting(of.accept);
    let ledger = ledger.map(|name| connection.ledger(&name)).transpose()?.map(|(_, name)| name);
    let partition = of.partition.map(|name| connection.partition(&name)).transpose()?.unwrap_or_default();
    let read = ReadBooking { partition, booking: of.booking, ledger, account };
    let answer = connection.send(Operation::ReadBooking(read)).await?;
    connection.advise_overlap(&answer);
    show(&answer, of.target.json)
}

#[derive(clap::Args)]
pub struct AttestArgs {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    read: ReadArgs,
}

pub async fn attest(AttestArgs { key, read: ReadArgs { ledger, account, of } }: AttestArgs) -> Result<ExitCode> {
    let connection = key.connect(&of.target).await?.accepting(of.accept);
    let ledger = ledger.map(|name| connection.ledger(&name)).transpose()?.map(|(_, name)| name);
    ensure!(of.partition.is_some() || ledger.is_none(), "give --partition with --ledger");
    let partition = of.partition(&connection).await?;
    let attest = Attest { key: key.or_random()?, partition, booking: of.booking, ledger, account };
    show(&connection.send(Operation::Attest(attest)).await?, of.target.json)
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
    let connection = Key::of(&request).connect(&target).await?;
    let has_key = request.op.key().is_some();
    show(&connection.send(request).await?, json).map_err(|error| if has_key { of_repeat(error) } else { error })
}

pub fn read_request(path: &std::path::Path) -> Result<Request> {
    Request::parse(files::read_text(path)?.as_bytes()).with_context(|| path.display().to_string())
}
