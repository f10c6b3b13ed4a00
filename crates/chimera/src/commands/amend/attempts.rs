//! Sends amendments so that a repeat under the same keys tries the refused ones again, and no others.
//!
//! A key keeps its refusal. So each run passes over the attempts that were refused before it began, and makes the next.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chimera_ops::{AmendLeg, Operation, Outcome, Search, Status};
use chimera_types::Height;
use futures_util::future::join_all;

use crate::commands::bulk;
use crate::commands::target::{Connection, part_key};
use crate::progress;

/// When an earlier run had listed its legs, if there was one. Each run sends this amendment of no booking, and the base chain
/// keeps the first refusal.
pub async fn first_run_ms(connection: &Connection, ledger: &str, key: String) -> Result<Option<u64>> {
    let before = height_of(connection, ledger, ledger).await?;
    let (account, booking, reason) = (key.clone(), key.clone(), key.clone());
    let (ledger, partition) = (ledger.to_owned(), ledger.to_owned());
    let none = AmendLeg { key, ledger, partition, account, booking, waive: true, reason, ..AmendLeg::default() };
    let refusal = bulk::written(connection.operator(&none.ledger).send(Operation::Amend(none)).await)?;
    Ok(refusal.time_ms.filter(|_| refusal.height <= Some(before)))
}

/// The answers, in order.
pub async fn send(connection: &Connection, ledger: &str, amends: &[AmendLeg]) -> Vec<Result<Outcome>> {
    let partitions = std::collections::BTreeSet::from_iter(amends.iter().map(|amend| &*amend.partition));
    let heights = join_all(partitions.iter().map(|partition| height_of(connection, ledger, partition))).await;
    // Where the height can't be read, any refusal stands for this run.
    let start = BTreeMap::from_iter(partitions.into_iter().zip(heights.into_iter().map(Result::ok)));
    let (bar, mut answers) = (progress::bar("Amending", amends.len()), BTreeMap::new());
    let (mut open, mut attempt) = (Vec::from_iter(0..amends.len()), 0);
    while !open.is_empty() {
        let sent = std::mem::take(&mut open);
        let keyed = |&at: &usize| match attempt {
            0 => amends[at].clone(),
            _ => AmendLeg { key: part_key(&amends[at].key, '-', attempt), ..amends[at].clone() },
        };
        let operations = sent.iter().map(keyed).map(Operation::Amend);
        bulk::send(connection.operator(ledger), operations, |position, answer| {
            let (at, answer) = (sent[position], bulk::written(answer));
            let is_old = |height| Some(height) <= start[&*amends[at].partition];
            if answer.as_ref().is_ok_and(|one| one.status == Status::Refused && one.height.is_some_and(is_old)) {
                return open.push(at);
            }
            bar.inc(1);
            answers.insert(at, answer);
        })
        .await;
        open.sort_unstable();
        attempt += 1;
    }
    answers.into_values().collect()
}

async fn height_of(connection: &Connection, ledger: &str, partition: &str) -> Result<Height> {
    let (partition, prefix) = (partition.into(), Some(String::new()));
    let search = Search { partition, ledger: ledger.into(), prefix, limit: Some(1), ..Search::default() };
    connection.read_as(ledger, Operation::Search(search).into()).await?.height.context("the read has no height")
}
