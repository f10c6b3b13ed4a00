//! The rows that give a supplier's count. A count's version makes it safe to send again, so each run sends all under new keys.

use std::collections::BTreeMap;

use anyhow::{Context, Error, Result, anyhow, ensure};
use chimera_ops::{Operation, PoolCounts, SetCapacity, Status};
use chimera_types::LedgerId;
use serde_json::json;

use super::rules::rules_of;
use super::{Import, Rows, Withdrawn};
use crate::commands::bulk::{self, POOLS_PER_CHUNK_MAX};
use crate::commands::control::has_come_late;
use crate::commands::output::failure;
use crate::commands::target::random_key;
use crate::commands::{catalog, manifest};
use crate::tables::{Count, StockRow};

fn count_of(row: &StockRow) -> Count {
    row.count.expect("these are the rows with counts")
}

/// Whether a read shows the row's count. It doesn't show the version of one that is lifted.
fn is_shown(row: &StockRow, pool: &PoolCounts) -> bool {
    let Count { units, version } = count_of(row);
    pool.capacity.map(|now| (now.units, now.version)) == units.map(|units| (units, version))
}

fn has_come_after(pool: &PoolCounts) -> Error {
    match pool.capacity {
        Some(now) => anyhow!("the pool has the later version {}, and keeps its count of {}", now.version, now.units),
        None => anyhow!("a later version has lifted the pool's count"),
    }
}

impl Import<'_> {
    async fn read_pools(&self, ledger: &str, rows: &Rows<'_>) -> Result<BTreeMap<String, PoolCounts>> {
        let pools = Vec::from_iter(rows.iter().map(|row| row.pool.clone()));
        let shown = manifest::count(self.connection, ledger, ledger, &pools).await?;
        let shown = BTreeMap::from_iter(shown.into_iter().map(|of| (of.pool.clone(), of)));
        ensure!(pools.iter().all(|pool| shown.contains_key(pool)), "the gateway has left a pool out of its answer");
        Ok(shown)
    }

    /// An error comes before any count is sent.
    pub(super) async fn load_counts(&mut self, id: LedgerId, mut rows: Rows<'_>, withdrawn: Withdrawn) -> Result<()> {
        let ledger = &self.connection.network.ledger(id).name;
        let now = self.read_pools(ledger, &rows).await?;
        // A pool that doesn't exist reads like one that isn't shared.
        let unshared = rows.iter().map(|row| &*row.pool).filter(|pool| !now[*pool].shared).collect();
        let [off_sale, retired] = catalog::off_sale(self.connection, ledger, unshared).await?;
        let existing = rows.iter().map(|row| &*row.pool).filter(|pool| !off_sale.contains(pool)).collect();
        let past = Vec::from_iter(rows.extract_if(.., |row| retired.contains(&*row.pool)));
        let mut rows = self.fail_lookalikes(ledger, rows, &existing).await?;

        let differs = |row: &StockRow| {
            let rules = rules_of(&now[&row.pool]);
            row.rules().is_some_and(|given| given.merged_into(rules.clone()) != rules)
        };
        let mut barred = Vec::new();
        rows.retain(|&row| {
            let (pool, Count { units, version }) = (&now[&row.pool], count_of(row));
            let why = match existing.contains(&*row.pool) {
                false if units.is_none() => anyhow!("the ledger has no such pool"),
                true if pool.capacity.is_some_and(|now| now.version > version) => has_come_after(pool),
                true if differs(row) && !self.sets_rules => anyhow!(
                    "the pool keeps its rules, {}, and its count. The file's rules differ, and a pool with a count must be \
                     shared; mend the file, or put its rules in force with --set-rules",
                    json!(rules_of(pool))
                ),
                _ => return true,
            };
            barred.push((row, why));
            false
        });
        let ruled = Vec::from_iter(rows.iter().copied().filter(|row| differs(row)));
        self.set_rules(id, ruled.iter().copied()).await.context("only some of the file's rules may have been set")?;
        self.summary.rules_changed += ruled.iter().filter(|row| existing.contains(&*row.pool)).count();

        let unclear = self.send_counts(ledger, rows, &now).await?;
        self.settle_retired(&past, withdrawn);
        barred.iter().for_each(|(row, why)| self.leave_count(row, why, withdrawn));
        match self.read_pools(ledger, &unclear).await {
            Ok(after) => unclear.iter().for_each(|row| match &after[&row.pool] {
                pool if is_shown(row, pool) => self.succeed(1, !is_shown(row, &now[&row.pool])),
                pool => self.leave_count(row, &has_come_after(pool), withdrawn),
            }),
            Err(error) => self.fail(&unclear, &error.context("a later version may have outdated this one")),
        }
        Ok(())
    }

    fn leave_count(&mut self, row: &StockRow, why: &Error, withdrawn: Withdrawn) {
        if withdrawn == Withdrawn::Ignore { self.succeed(1, false) } else { self.fail(&[row], why) }
    }

    /// Returns the rows that were sent together with one which has come late.
    async fn send_counts<'r>(
        &mut self,
        ledger: &str,
        mut rows: Rows<'r>,
        before: &BTreeMap<String, PoolCounts>,
    ) -> Result<Rows<'r>> {
        rows.sort_by_key(|row| row.count);
        let alike = rows.chunk_by(|one, other| one.count == other.count);
        let (chunks, key) = (Vec::from_iter(alike.flat_map(|rows| rows.chunks(POOLS_PER_CHUNK_MAX))), random_key()?);
        let operations = chunks.iter().enumerate().map(|(at, chunk)| {
            let (Count { units, version }, pools) =
                (count_of(chunk[0]), chunk.iter().map(|row| row.pool.clone()).collect());
            let (key, ledger) = (format!("{key}-{at}"), ledger.into());
            Operation::SetCapacity(SetCapacity { key, ledger, pools, units, lift: units.is_none(), version })
        });
        let mut unclear = Vec::new();
        let sent = bulk::send(self.connection.operator(ledger), operations, |at, answer| match bulk::written(answer) {
            Ok(outcome) if has_come_late(&outcome) => unclear.extend(chunks[at]),
            Ok(outcome) if outcome.status == Status::Committed => {
                chunks[at].iter().for_each(|row| self.succeed(1, !is_shown(row, &before[&row.pool])))
            }
            Ok(outcome) => self.fail(chunks[at], &failure(&outcome)),
            Err(error) => self.fail(chunks[at], &error),
        });
        sent.await;
        Ok(unclear)
    }
}
