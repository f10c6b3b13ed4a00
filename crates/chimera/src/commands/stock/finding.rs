//! Finds out which of a row's units the ledger has, though they may be moving between its partitions.

use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_gateway::status::Status;
use chimera_ops::{Feed, Operation, Outcome, ReadPool, Units};
use chimera_types::LedgerId;

use super::{Import, Lacking, Rows};
use crate::commands::departures::{Departures, Kind};
use crate::commands::ending::Undone;
use crate::commands::output::succeeded;
use crate::commands::pools::units_in;
use crate::commands::{bulk, partitions};
use crate::tables::StockRow;

const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Import<'_> {
    /// Like [`Import::find_absent`], but not misled by units that are on their way between partitions, and so in none.
    /// Once all earlier transfers have arrived, a unit that no partition shows is gone, or else has been moved since.
    pub(super) async fn find_lost<'r>(&mut self, ledger: LedgerId, rows: Lacking<'r>) -> Lacking<'r> {
        let (mut rows, connection) = (self.find_absent(ledger, rows).await, self.connection);
        let deadline = Instant::now() + connection.patience();
        let (mut departures, mut has_looked_in_calm) = (Departures::new(connection, ledger, Some(Feed::NOW)), false);
        while !rows.is_empty() {
            let moved = match departures.read(&rows.iter().map(|(row, _)| &*row.pool).collect(), Kind::Move).await {
                Ok(moved) => moved,
                Err(error) => {
                    rows.drain(..).for_each(|(row, _)| self.fail(&[row], &error));
                    break;
                }
            };
            for (row, units) in &mut rows {
                moved.get(&row.pool).into_iter().for_each(|moved| *units = units.without(moved));
            }
            self.succeed(rows.extract_if(.., |(_, units)| units.is_empty()).count(), false);
            if has_looked_in_calm {
                break;
            }
            has_looked_in_calm = self.finished_transfers(ledger).await.is_some();
            rows = self.find_absent(ledger, rows).await;
            if !has_looked_in_calm && Instant::now() > deadline {
                self.leave_pending(std::mem::take(&mut rows));
            }
            tokio::time::sleep(ARRIVAL_POLL_INTERVAL).await;
        }
        rows
    }

    /// Counts the rows whose units the ledger has, and returns the others with what they lack.
    pub(super) async fn find_absent<'r>(&mut self, ledger: LedgerId, rows: Lacking<'r>) -> Lacking<'r> {
        let network = self.connection.network.clone();
        let own_partition = |row: &StockRow| vec![network.partition_name(row.partition).into_owned()];
        let not_in_place = self.drop_present(ledger, rows, own_partition).await;
        if not_in_place.is_empty() {
            return not_in_place;
        }
        match partitions::all_of(self.connection, &network.ledger(ledger).name, &not_in_place[0].0.pool).await {
            Ok(everywhere) => self.drop_present(ledger, not_in_place, |_| everywhere.clone()).await,
            Err(error) => {
                self.fail(&Vec::from_iter(not_in_place.into_iter().map(|(row, _)| row)), &error);
                Vec::new()
            }
        }
    }

    /// Counts the rows whose units are all in the given partitions, and returns the others with what they lack.
    async fn drop_present<'r>(
        &mut self,
        ledger: LedgerId,
        rows: Lacking<'r>,
        partitions: impl Fn(&StockRow) -> Vec<String>,
    ) -> Lacking<'r> {
        let (rows, mut lacking): (Rows, Vec<Result<Units>>) =
            rows.into_iter().map(|(row, units)| (row, Ok(units))).unzip();
        let ledger = &self.connection.network.ledger(ledger).name;
        let places = rows.iter().enumerate().flat_map(|(at, row)| partitions(row).into_iter().map(move |p| (at, p)));
        let places: Vec<(usize, String)> = places.collect();
        let reads = places.iter().map(|(at, partition)| {
            let (partition, ledger, pool) = (partition.clone(), ledger.clone(), rows[*at].pool.clone());
            Operation::ReadPool(ReadPool { partition, ledger, pool, counts: false })
        });
        let read = bulk::send(self.connection.operator(ledger), reads, |index, answer| {
            self.bar.inc(0);
            let lacks = &mut lacking[places[index].0];
            match (answer.map_err(anyhow::Error::from).and_then(succeeded), lacks.as_mut()) {
                (Ok(Outcome { free, booked, pending, closed, rules, .. }), Ok(units)) => {
                    self.shared.extend(rules.filter(|rules| rules.shared).map(|_| rows[places[index].0].pool.clone()));
                    [free, booked, pending, closed].iter().for_each(|listed| *units = units.without(&units_in(listed)));
                }
                (Err(error), _) => *lacks = Err(error),
                (Ok(_), Err(_)) => {}
            }
        });
        read.await;

        let mut absent = Vec::new();
        for (row, lacks) in rows.into_iter().zip(lacking) {
            match lacks {
                Ok(units) if units.is_empty() => self.succeed(1, false),
                Ok(units) => absent.push((row, units)),
                Err(error) => self.fail(&[row], &error),
            }
        }
        absent
    }

    /// Pulls are in no feed. So a shared pool's units are gone only if a look misses them while nothing moves at all.
    pub(super) async fn rule_out_pulls<'r>(&mut self, ledger: LedgerId, rows: Lacking<'r>) -> Lacking<'r> {
        let (mut shared, others): (Lacking, Lacking) =
            rows.into_iter().partition(|(row, _)| self.shared.contains(&row.pool));
        let deadline = Instant::now() + self.connection.patience();
        while !shared.is_empty() {
            let before = self.finished_transfers(ledger).await;
            shared = self.find_absent(ledger, shared).await;
            if before.is_some() && before == self.finished_transfers(ledger).await {
                break;
            } else if Instant::now() > deadline {
                self.leave_pending(std::mem::take(&mut shared));
            }
            tokio::time::sleep(ARRIVAL_POLL_INTERVAL).await;
        }
        [shared, others].concat()
    }

    /// How many transfers the ledger's partitions have sent, unless one may still be on its way.
    async fn finished_transfers(&self, ledger: LedgerId) -> Option<u64> {
        let (network, name) = (&self.connection.network, &self.connection.network.ledger(ledger).name);
        let status: Status = self.connection.operator(name).get("/v1/status").await.ok()?;
        let is_calm = status.sees_all_of(network, ledger) && status.moves.iter().all(|moves| moves.ledger != *name);
        status.ledgers.iter().find(|own| is_calm && own.name == *name).map(|own| own.transfers)
    }

    fn leave_pending(&mut self, rows: Lacking) {
        for (row, units) in rows {
            let why = format!("units {units} are in no partition, but some of the ledger's are on their way");
            self.fail(&[row], &Undone::Pending(why).into());
        }
    }
}
