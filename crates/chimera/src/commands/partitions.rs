//! Reads of each of a ledger's partitions. A command shows those that answer, and then fails with the names of the rest.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Error, Result, anyhow};
use chimera_client::Client;
use chimera_ops::{Operation, Search};
use futures_util::future::join_all;

use super::output::counted;
use super::target::{Connection, RETRY_PAUSE};

pub struct Partitions<'a> {
    connection: &'a Connection,
    ledger: &'a str,
    names: Vec<String>,
    are_all: bool,
    unread: Vec<(String, Error)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// Its gateway is shown all of the ledger's partitions.
    Operator,
    /// Its gateway is shown those that it has used, and those that the operator has stocked.
    Account,
}

/// All that the ledger had opened when this was called. The token must be allowed to read `pool`.
pub async fn all_of(connection: &Connection, ledger: &str, pool: &str) -> Result<Vec<String>> {
    Partitions::of(connection, ledger, None, (Reader::Operator, pool)).await?.into_names()
}

impl<'a> Partitions<'a> {
    /// The one that is `named`, or else all. The token must be allowed to read `pool`.
    pub async fn of(
        connection: &'a Connection,
        ledger: &'a str,
        named: Option<&str>,
        (reader, pool): (Reader, &str),
    ) -> Result<Partitions<'a>> {
        let names = Vec::from_iter(named.map(|name| connection.partition(name)).transpose()?);
        let mut partitions = Partitions { connection, ledger, names, are_all: named.is_none(), unread: Vec::new() };
        if partitions.are_all {
            partitions.list(reader, pool).await?;
        }
        Ok(partitions)
    }

    /// Only the base chain knows them. Even if the genesis lists every combination, a partner may have joined by a charter.
    async fn list(&mut self, reader: Reader, pool: &str) -> Result<()> {
        let Partitions { connection, ledger, .. } = *self;
        let listed = connection.network.partitions_of(connection.ledger(ledger)?.0);
        self.names.extend(listed.map(|id| connection.network.partition_name(id).into()));
        // This brings the gateway up to date, and waits until it knows the partitions' names.
        let search =
            Search { partition: ledger.into(), ledger: ledger.into(), pools: vec![pool.into()], ..Search::default() };
        if let Err(error) = connection.read_as(ledger, Operation::Search(search).into()).await {
            self.names.retain(|name| name != ledger);
            self.miss(ledger, error);
        }
        let deadline = Instant::now() + connection.patience();
        loop {
            let status = connection.status_at(connection.operator(ledger), |partition| partition == ledger).await?;
            let Some(own) = status.ledgers.into_iter().find(|one| one.name == ledger) else { return Ok(()) };
            match (own.hidden.filter(|&count| count > 0).map(|count| counted(count as usize, "partition")), reader) {
                (None, _) => {}
                (Some(hidden), Reader::Account) => eprintln!("This leaves out {hidden} that only other accounts use."),
                (Some(_), Reader::Operator) if Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    continue;
                }
                (Some(hidden), Reader::Operator) => self.miss(&hidden, anyhow!("this gateway isn't shown them")),
            }
            self.names.extend(BTreeSet::from_iter(own.opened));
            return Ok(());
        }
    }

    /// Reads them side by side, and returns the answers that came.
    pub async fn read<T>(&mut self, read: impl AsyncFn(&str) -> Result<T>) -> Vec<(String, T)> {
        let (results, mut answers) = (join_all(self.names.iter().map(|name| read(name))).await, Vec::new());
        for (name, result) in self.names.clone().into_iter().zip(results) {
            match result {
                Ok(answer) => answers.push((name, answer)),
                Err(error) => self.miss(&name, error),
            }
        }
        answers
    }

    pub fn miss(&mut self, partition: &str, error: Error) {
        self.unread.push((partition.into(), error));
    }

    /// `client` has made the reads.
    pub async fn ensure_all_read(self, client: &Client) -> Result<()> {
        if self.are_all && self.unread.len() < self.names.len() {
            self.connection.ensure_knows_partitions(client, Some(self.ledger)).await?;
        }
        self.into_names().map(drop)
    }

    fn into_names(self) -> Result<Vec<String>> {
        let (unread, errors): (Vec<_>, Vec<_>) = self.unread.into_iter().unzip();
        let error = errors.into_iter().next();
        error.map_or(Ok(self.names), |error| Err(error.context(format!("cannot read {}", unread.join(", ")))))
    }
}
