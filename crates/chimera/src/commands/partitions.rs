//! Reads of each of a ledger's partitions. A command shows those that answer, and then fails with the names of the rest.

use anyhow::{Error, Result};
use chimera_client::Client;
use futures_util::future::join_all;

use super::target::Connection;

pub struct Partitions<'a> {
    connection: &'a Connection,
    ledger: &'a str,
    names: Vec<String>,
    are_all: bool,
    unread: Vec<(String, Error)>,
}

impl<'a> Partitions<'a> {
    /// The one that is `named`, or else all.
    pub async fn of(connection: &'a Connection, ledger: &'a str, named: Option<&str>) -> Result<Partitions<'a>> {
        let names = match named {
            Some(name) => vec![connection.partition(name)?],
            None => connection.partitions_of(connection.ledger(ledger)?.0).await?,
        };
        Ok(Partitions { connection, ledger, names, are_all: named.is_none(), unread: Vec::new() })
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
        let (names, errors): (Vec<_>, Vec<_>) = self.unread.into_iter().unzip();
        errors
            .into_iter()
            .next()
            .map_or(Ok(()), |error| Err(error.context(format!("cannot read {}", names.join(", ")))))
    }
}
