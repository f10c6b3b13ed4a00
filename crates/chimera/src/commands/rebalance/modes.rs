//! Which partitions a ledger has now, and which of them sell.

use std::time::Duration;

use anyhow::Result;
use chimera_gateway::status::{Mode, PartitionStatus, Status};
use chimera_ops::{Operation, ReadPool, Request};
use tokio::sync::watch;

use crate::commands::target::{Connection, QUORUM_WAIT_MS};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Modes {
    pub opened: Vec<String>,
    /// Those that take no bundles: they are solo, or have a ledger that the gateway hasn't heard since it started.
    pub idle: Vec<String>,
    /// Those that a partner has yet to open. They have sold nothing, but their first bundle would open them.
    pub unused: Vec<String>,
}

impl Modes {
    /// Of the partitions that the status leaves out, the `presumed` count as idle.
    pub async fn read(connection: &Connection, ledger: &str, mut presumed: Vec<String>) -> Result<Modes> {
        // A gateway that is cut off goes on answering `local` reads. This read takes the client to one that hears the ledger.
        let any = ReadPool { partition: ledger.into(), ledger: ledger.into(), pool: "any".into(), counts: true };
        let read = Request { wait_ms: Some(QUORUM_WAIT_MS), ..Operation::ReadPool(any).into() };
        connection.read_as(ledger, read).await?;
        let Status { partitions, ledgers, .. } = connection.operator(ledger).get("/v1/status").await?;
        presumed.retain(|name| partitions.iter().all(|one| one.name != *name));
        let (used, unused): (Vec<_>, Vec<_>) = partitions.into_iter().partition(PartitionStatus::is_open);
        let idle = used.into_iter().filter(|one| one.mode == Mode::Solo || !one.ready);
        Ok(Modes {
            opened: ledgers.into_iter().filter(|one| one.name == ledger).flat_map(|own| own.opened).collect(),
            idle: idle.map(|one| one.name).chain(presumed).collect(),
            unused: unused.into_iter().map(|one| one.name).collect(),
        })
    }
}

/// Runs beside the rounds, because a status waits for missing validators.
pub async fn follow(connection: Connection, ledger: String, modes: watch::Sender<Modes>) {
    while !modes.is_closed() {
        tokio::time::sleep(POLL_INTERVAL).await;
        // An idle partition is emptied, so one that merely fails to report stays as it was.
        let before = modes.borrow().idle.clone();
        match Modes::read(&connection, &ledger, before).await {
            Ok(new) => _ = modes.send_replace(new),
            Err(error) => tracing::warn!("{error:#}"),
        }
    }
}
