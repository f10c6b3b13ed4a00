//! Looks for a booking in the partitions that a command didn't name. Keys are unique only within a partition.

use anyhow::{Context, Result, bail, ensure};
use chimera_ops::{Assurance, Book, BookingState, Listed, Operation, ReadBooking, Request};

use super::output::{printable, succeeded};
use super::target::{Connection, QUORUM_WAIT_MS};

/// Another partition in which the booking stands. Fails if none shows it and some can't be read.
pub async fn stands_elsewhere(connection: &Connection, named: &str, booking: &str) -> Result<Option<String>> {
    let (found, unread) = find(connection, booking).await?;
    let stands =
        |one: &Listed| matches!(one.details.state, BookingState::Booked | BookingState::Held | BookingState::Pending);
    let other = found.into_iter().find(|one| one.partition != named && stands(one));
    let lines = String::from_iter(
        unread.iter().map(|name| format!("\n  {}: silent, or closed to the account", printable(name))),
    );
    ensure!(other.is_some() || unread.is_empty(), "these can't be read now{lines}");
    if other.is_none() {
        connection.ensure_knows_partitions(&connection.client, None).await?;
    }
    Ok(other.map(|one| one.partition))
}

/// The only partition in which a booking was made under this key, or else one that has refused it.
pub async fn home_of(connection: &Connection, booking: &str) -> Result<String> {
    let (found, unread) =
        find(connection, booking).await.context("give --partition, since the booking wasn't found")?;
    let made = Vec::from_iter(
        found.iter().filter(|one| one.details.state != BookingState::Refused).map(|one| &*one.partition),
    );
    let name = printable(booking);
    match found.first() {
        None => bail!("no partition has a booking {name}; if it may still arrive, give --partition"),
        Some(_) if made.len() > 1 => bail!(in_several(&made, booking)),
        Some(first) => {
            let home = connection.partition(&first.partition)?;
            ensure!(
                unread.is_empty(),
                "give --partition {home} if you mean {name} there; another booking may have the same key, since {}",
                cannot_read(&unread)
            );
            Ok(home)
        }
    }
}

/// The partition of the booking that `book` replaces, unless that is the one of its own legs, or no booking was made under the key.
pub async fn home_of_original(connection: &Connection, book: &Book, booking: &str) -> Result<Option<String>> {
    let (op, network) = (Operation::Book(book.clone()), connection.client.network());
    op.validate()?;
    let own = op.partition(network).map(|own| network.partition_name(own).to_string()).unwrap_or_default();
    let was_made = |state| !matches!(state, BookingState::Refused | BookingState::Unknown);
    let found = match find(connection, booking).await {
        Ok((found, _)) => found,
        // Partitions that have no bearing on it may be dark.
        Err(error) => {
            let answer = connection.client.send(lookup(booking, own)).await;
            let is_there = answer.is_ok_and(|answer| answer.booking.is_some_and(|there| was_made(there.state)));
            return if is_there {
                Ok(None)
            } else {
                Err(error.context("give --partition, since the booking wasn't found"))
            };
        }
    };
    let made = Vec::from_iter(found.iter().filter(|one| was_made(one.details.state)).map(|one| &*one.partition));
    match made[..] {
        _ if made.is_empty() || made.contains(&&*own) => Ok(None),
        [home] => connection.partition(home).map(Some),
        _ => bail!(in_several(&made, booking)),
    }
}

fn in_several(partitions: &[&str], booking: &str) -> String {
    format!(
        "give --partition, since each of {} has a booking {}",
        printable(&partitions.join(", ")),
        printable(booking)
    )
}

/// With `overlap` one ledger's quorum will do, so a partner may be dark.
fn lookup(booking: &str, partition: String) -> Request {
    let read = ReadBooking { booking: booking.into(), partition, ..ReadBooking::default() };
    Request {
        assurance: Some(Assurance::Overlap),
        wait_ms: Some(QUORUM_WAIT_MS),
        ..Operation::ReadBooking(read).into()
    }
}

/// The bookings with this key, and the partitions that gave no answer.
async fn find(connection: &Connection, booking: &str) -> Result<(Vec<Listed>, Vec<String>)> {
    let answer = connection.client.send(lookup(booking, String::new())).await?;
    let unread = answer.passed_over.clone();
    match succeeded(answer) {
        Ok(answer) => Ok((answer.bookings.context("the answer shows no bookings")?, unread)),
        Err(error) if unread.is_empty() => Err(error),
        Err(error) => Err(error.context(cannot_read(&unread))),
    }
}

pub fn cannot_read(partitions: &[String]) -> String {
    format!("these can't be read now: {}", printable(&partitions.join(", ")))
}
