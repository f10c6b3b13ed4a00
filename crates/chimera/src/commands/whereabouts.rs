//! Looks for a booking in the partitions that a command didn't name. Keys are unique only within a partition.

use anyhow::{Context, Result, ensure};
use chimera_ops::{Assurance, BookingState, Operation, ReadBooking, Request};
use futures_util::stream::{FuturesUnordered, StreamExt};

use super::output::succeeded;
use super::target::{Connection, QUORUM_WAIT_MS};

/// Another partition in which the booking stands. Fails if none shows it and some can't be read.
pub async fn stands_elsewhere(connection: &Connection, named: &str, booking: &str) -> Result<Option<String>> {
    let network = &connection.network;
    let ledgers = Vec::from_iter(network.ledgers().iter().map(|ledger| ledger.set.id.ledger));
    let mut others = connection.opened(&connection.client, &ledgers).await?;
    others.extend(network.partitions().map(|id| network.partition_name(id).into()));
    others.remove(named);
    let look = async |other| (other, stands_in(connection, other, booking).await);
    let (mut looks, mut unread) = (FuturesUnordered::from_iter(others.iter().map(|name| look(name))), Vec::new());
    while let Some((other, stands)) = looks.next().await {
        match stands {
            Ok(true) => return Ok(Some(other.to_owned())),
            Ok(false) => {}
            Err(error) => unread.push(format!("\n  {other}: {error:#}")),
        }
    }
    unread.sort();
    ensure!(unread.is_empty(), "these can't be read now{}", unread.concat());
    connection.ensure_knows_partitions(&connection.client, None).await?;
    Ok(None)
}

/// Only a `latest` read shows that it doesn't. With `overlap` one ledger's quorum will do, so a partner may be dark.
async fn stands_in(connection: &Connection, partition: &str, booking: &str) -> Result<bool> {
    let read = ReadBooking { partition: partition.into(), booking: booking.into(), ..ReadBooking::default() };
    let (assurance, wait_ms) = (Some(Assurance::Overlap), Some(QUORUM_WAIT_MS));
    let answer = connection.client.send(Request { assurance, wait_ms, ..Operation::ReadBooking(read).into() }).await?;
    let state = succeeded(answer)?.booking.context("the answer shows no booking")?.state;
    Ok(matches!(state, BookingState::Booked | BookingState::Held | BookingState::Pending))
}
