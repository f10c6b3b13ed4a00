//! Sends many of an operator's operations side by side.

use std::time::Duration;

use anyhow::Result;
use chimera_client::{Client, Error};
use chimera_ops::limits::OPERATION_BYTES_MAX;
use chimera_ops::{Operation, Outcome, Request, Status};
use chimera_types::Network;
use futures_util::stream::{FuturesUnordered, StreamExt};

use super::ending::{Undone, is_pending, unanswered};
use super::output::failure;
use super::target::{Connection, QUORUM_WAIT_MS};
use crate::progress;

/// This many of the longest names, with every byte escaped, fit in an operation.
pub const POOLS_PER_CHUNK_MAX: usize = 256;
/// A little less than a gateway admits. Counting operations would leave the network idle when they are small.
const WORK_IN_FLIGHT_MAX: u64 = chimera_admission::WORK_IN_FLIGHT_MAX / 4 * 3;
/// What a read or a small write counts as, since its request and its answer cost more than it does.
const WORK_MIN: u64 = 48;

/// What the gateway will count it as.
fn work(operation: &Operation, network: &Network) -> u64 {
    let command = (!operation.is_read()).then(|| operation.compile(network, None).ok()).flatten();
    command.map_or(0, |command| command.body.work()).max(WORK_MIN)
}

/// Reports each operation by its position as it ends.
///
/// Once one has stayed pending for the whole timeout, as in an outage, the rest wait only briefly. They are still sent, for
/// what they can do in the partitions that are up.
pub async fn send(
    client: &Client,
    operations: impl IntoIterator<Item = impl Into<Request>>,
    mut ended: impl FnMut(usize, Result<Outcome, Error>),
) {
    let (hasty, mut is_stalled) = (client.with_patience(Duration::from_millis(QUORUM_WAIT_MS)), false);
    let (mut calls, mut operations, mut in_flight) = (FuturesUnordered::new(), operations.into_iter().enumerate(), 0);
    loop {
        while in_flight < WORK_IN_FLIGHT_MAX
            && let Some((position, operation)) = operations.next()
        {
            let request: Request = operation.into();
            let work = work(&request.op, client.network());
            in_flight += work;
            let (client, wait_ms) = if is_stalled { (&hasty, Some(QUORUM_WAIT_MS)) } else { (client, None) };
            calls.push(async move { (position, work, client.send(Request { wait_ms, ..request }).await) });
        }
        let Some((position, work, result)) = calls.next().await else { return };
        in_flight -= work;
        is_stalled |= result.as_ref().is_ok_and(|outcome| outcome.status == Status::Pending);
        ended(position, result);
    }
}

/// The outcome of a write, if it is committed or refused.
pub fn written(answer: Result<Outcome, Error>) -> Result<Outcome> {
    match answer {
        Ok(outcome) if outcome.is_final() => Ok(outcome),
        Ok(outcome) if outcome.error.is_none() => Err(Undone::Pending("a part is still pending".into()).into()),
        Ok(outcome) => Err(failure(&outcome)),
        Err(error) => Err(unanswered(error, "the outcome of a part is unknown".into())),
    }
}

/// Whether it can be sent as it is, with room for a request's other fields.
pub fn fits(operation: &Operation) -> bool {
    operation.validate().is_ok() && serde_json::to_vec(operation).is_ok_and(|json| json.len() < OPERATION_BYTES_MAX / 2)
}

/// Shows progress, and fails unless each write is committed or refused.
pub async fn write(
    connection: &Connection,
    title: &'static str,
    writes: Vec<Operation>,
    mut done: impl FnMut(Outcome),
) -> Result<()> {
    let Some(ledger) = writes.first().and_then(Operation::operator) else { return Ok(()) };
    let (client, bar, mut result) = (connection.operator(ledger), progress::bar(title, writes.len()), Ok(()));
    let sent = send(client, writes, |_, answer| {
        bar.inc(1);
        match written(answer) {
            Ok(outcome) => done(outcome),
            // That a part may yet take effect matters more than why another has not.
            Err(_) if result.as_ref().is_err_and(is_pending) => {}
            Err(error) => result = Err(error),
        }
    });
    sent.await;
    result
}
