//! Outcomes and tables, for people.

use std::process::ExitCode;

use anyhow::{Error, Result, anyhow};
use chimera_ops::{Assurance, Booking, ErrorCode, Hold, LegNote, Outcome, Reason, Status, Turnover, Units};
use serde::Serialize;

pub use super::ending::{EXIT_PENDING, EXIT_REFUSED};
use super::ending::{TurnedAway, Unauthorized, Undone};

pub const UNSETTLED: &str = "some free units can't leave until every ledger has decided the block that released them";

pub fn show(outcome: &Outcome, json: bool) -> Result<ExitCode> {
    match (json, outcome.status) {
        (true, _) => print_json(outcome)?,
        (false, Status::Error) => return Err(failure(outcome)),
        (false, _) => println!("{}", describe(outcome)),
    }
    if outcome.assurance == Some(Assurance::Overlap) && !json {
        println!("  this has only overlap assurance");
    }
    if !outcome.passed_over.is_empty() && !json && outcome.status != Status::Committed {
        let sources = printable(&outcome.passed_over.join(", "));
        match outcome.status {
            Status::Pending => println!("  it waits for {sources}"),
            Status::Ok => println!("  there is no answer from {sources}"),
            _ => println!("  this takes no account of {sources}, where the account can't book"),
        }
    }
    if let Some(pruned_ms) = outcome.pruned_ms.filter(|_| outcome.status == Status::Ok && !json) {
        println!("  {}", pruned(pruned_ms));
    }
    Ok(match outcome.status {
        Status::Committed | Status::Ok => ExitCode::SUCCESS,
        Status::Refused => EXIT_REFUSED.into(),
        Status::Pending => EXIT_PENDING.into(),
        Status::Error => return Err(failure(outcome)),
    })
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}

/// Turns anything but a commit or an answered read into an error.
pub fn succeeded(outcome: Outcome) -> Result<Outcome> {
    match outcome.status {
        Status::Committed | Status::Ok => Ok(outcome),
        _ => Err(failure(&outcome)),
    }
}

pub fn is_other_body(outcome: &Outcome) -> bool {
    outcome.error.as_ref().is_some_and(|error| error.code == ErrorCode::KeyReused)
}

/// For an outcome that is neither a commit nor an answered read.
pub fn failure(outcome: &Outcome) -> Error {
    match outcome.status {
        Status::Refused => Undone::Refused(headline(outcome)).into(),
        Status::Pending => Undone::Pending(headline(outcome)).into(),
        _ if outcome.error.as_ref().is_some_and(|error| error.code == ErrorCode::Unauthorized) => {
            anyhow!(Unauthorized(headline(outcome)))
        }
        _ if outcome.error.as_ref().is_some_and(|error| error.code.is_transient()) => {
            anyhow!(TurnedAway(headline(outcome)))
        }
        _ => anyhow!(headline(outcome)),
    }
}

pub fn describe(outcome: &Outcome) -> String {
    let mut lines = vec![headline(outcome)];
    let holds = outcome.booking.as_ref().map_or(&outcome.holds, |booking| &booking.holds);
    lines.extend(holds.iter().map(hold_line));
    lines.extend(outcome.booking.iter().flat_map(|booking| &booking.legs).map(note_line));
    let expiry = outcome.booking.as_ref().map_or(outcome.expires_ms, |booking| booking.expires_ms);
    lines.extend(
        expiry.and_then(|ms| jiff::Timestamp::from_millisecond(ms as i64).ok()).map(|at| format!("  held until {at}")),
    );
    let terms = outcome.booking.as_ref().map_or(outcome.terms, |booking| booking.terms);
    lines.extend(terms.map(|terms| format!("  terms {terms}")));
    lines.extend(outcome.statement.as_deref().map(|Turnover { ledger, account, count, hash }| {
        let changes = counted(*count as usize, "change");
        format!(
            "  {changes} between {} and {} below that height, with the hash {hash}",
            printable(ledger),
            printable(account)
        )
    }));
    if let Some(old) = &outcome.replaced {
        let deed = match old.reason {
            Some(_) => "has released nothing, since the change had expired there",
            None if old.holds.is_empty() => "had nothing to release",
            None => "has released these",
        };
        lines.push(format!("The old booking, in {}, {deed}", printable(old.partition.as_deref().unwrap_or(""))));
        lines.extend(old.holds.iter().map(hold_line));
    } else if let ([old], Status::Committed) = (&outcome.passed_over[..], outcome.status) {
        let old = printable(old);
        lines.push(format!(
            "Nothing shows what the old booking has released. The gateway says that {old} has removed the account."
        ));
    }
    let namesakes = outcome.bookings.iter().flatten().skip(1).filter(|_| outcome.booking.is_some());
    lines.extend(
        namesakes.map(|one| {
            format!("Another with this key is {} in {}", words(one.details.state), printable(&one.partition))
        }),
    );
    lines.join("\n")
}

pub fn headline(outcome: &Outcome) -> String {
    let key = printable(outcome.key.as_deref().unwrap_or(""));
    let partition = outcome.partition.as_deref().unwrap_or("");
    let place = format!("key {key}, in {partition} at height {}", outcome.height.unwrap_or(0));
    match outcome.status {
        Status::Committed => match outcome.effect {
            Some(effect) => format!("Committed, {}: {place}", words(effect)),
            None => format!("Committed: {place}"),
        },
        Status::Refused => {
            let leg = outcome.leg.map(|leg| format!(" in leg {leg}")).unwrap_or_default();
            format!("Refused, {}{leg}: {place}", words(outcome.reason))
        }
        Status::Pending if outcome.reason == Some(Reason::Unsettled) => {
            format!("Pending: {UNSETTLED}; repeat the command with the key {key} when the ledgers work together again")
        }
        Status::Pending => format!("Pending: to learn the outcome, repeat the command with the key {key}"),
        Status::Error => match &outcome.error {
            Some(error) => format!("{}: {}", words(error.code), printable(&error.message)),
            None => "the gateway gave no reason".into(),
        },
        Status::Ok => match &outcome.booking {
            Some(Booking { state, replaces, .. }) => {
                let place = if partition.is_empty() { String::new() } else { format!(" in {}", printable(partition)) };
                format!("The booking{} is {}{place}", as_change_of(replaces), words(state))
            }
            None => format!("Read at height {}", outcome.height.unwrap_or(0)),
        },
    }
}

/// What an answer's `pruned_ms` means.
pub fn pruned(until_ms: u64) -> String {
    format!("records made up to {} may have been pruned", time(until_ms))
}

pub fn time(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or(format!("{ms} ms after 1970"), |time| time.to_string())
}

/// An enumeration's JSON name, with spaces.
pub fn words(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|value| Some(value.as_str()?.replace('_', " "))).unwrap_or_default()
}

/// Keeps other people's text from steering the terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.to_string() }).collect()
}

/// As in "1 pool" and "2 pools".
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", plural_ending(count))
}

fn plural_ending(count: usize) -> &'static str {
    if count == 1 { "" } else { "s" }
}

pub fn pool_and_units(pool: &str, units: &Units) -> String {
    format!("{}, unit{} {units}", printable(pool), plural_ending(units.len()))
}

pub fn hold_line(Hold { ledger, pool, units, .. }: &Hold) -> String {
    format!("  {ledger}: {}", pool_and_units(pool, &units.iter().copied().collect()))
}

/// What follows the name of a held replacement, whose units may be those of its original too.
pub fn as_change_of(original: &Option<String>) -> String {
    original.iter().map(|key| format!(", a change of {},", printable(key))).collect()
}

pub fn note_line(LegNote { leg, mark, terms }: &LegNote) -> String {
    let mark = mark.iter().map(|mark| format!("marked {}", printable(mark)));
    let terms = terms.iter().map(|terms| format!("offered on the terms {terms}"));
    format!("  leg {leg}: {}", Vec::from_iter(mark.chain(terms)).join(", "))
}

/// Prints rows under headings, in aligned columns.
pub fn print_table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let rows = rows.into_iter().map(|row| row.map(|cell| printable(&cell)));
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    for row in &rows {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        println!("{}", line.trim_end());
    }
}
