//! The rules that a file gives its pools.
//!
//! They come with a pool's new stock. Where a file has none to add, it may be older than the pool's rules or newer, and only
//! its user knows which. So such a pool keeps its rules, unless the command is told to set them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use chimera_ops::{Operation, Outcome, PoolCounts, PoolRules, SetRules};
use chimera_types::{LedgerId, encode};
use serde_json::json;

use super::{Import, Rows, Withdrawn};
use crate::commands::bulk::{self, POOLS_PER_CHUNK_MAX};
use crate::commands::manifest;
use crate::commands::output::succeeded;
use crate::commands::target::random_key;
use crate::tables::StockRow;

/// By pool: the row with the file's rules, and the other rules that the pool has now.
pub(super) type Differing<'r> = BTreeMap<&'r str, (&'r StockRow, PoolRules)>;

pub(super) fn rules_of(pool: &PoolCounts) -> PoolRules {
    PoolRules { shared: pool.shared, ..pool.rules.clone().unwrap_or_default() }
}

impl Import<'_> {
    /// The `existing` pools whose rules these rows would change.
    pub(super) async fn find_differing<'r>(
        &self,
        ledger: &str,
        rows: &Rows<'r>,
        existing: &BTreeSet<&str>,
    ) -> Result<Differing<'r>> {
        let ruled =
            || rows.iter().filter(|row| existing.contains(&*row.pool)).filter_map(|&row| Some((row, row.rules()?)));
        let pools = Vec::from_iter(ruled().map(|(row, _)| row.pool.clone()));
        let in_force = |of: PoolCounts| (of.pool.clone(), rules_of(&of));
        let mut now = BTreeMap::from_iter(
            manifest::count(self.connection, ledger, ledger, &pools).await?.into_iter().map(in_force),
        );
        let differing = ruled().filter_map(|(row, given)| {
            let now = now.remove(&row.pool).unwrap_or_default();
            (given.merged_into(now.clone()) != now).then_some((&*row.pool, (row, now)))
        });
        Ok(differing.collect())
    }

    /// For pools that get no stock, and whose rows have been counted as already there.
    pub(super) fn leave_rules(&mut self, pools: Differing, withdrawn: Withdrawn) {
        for (row, now) in pools.into_values().filter(|_| withdrawn != Withdrawn::Ignore) {
            let why = anyhow!(
                "the units are there, but the pool's rules are {} now, and are left so; mend the file, or put its rules in \
                 force with --set-rules",
                json!(now)
            );
            self.summary.already_loaded -= 1;
            self.fail(&[row], &why);
        }
    }

    /// The keys are new each time, since the pools may have had other rules meanwhile.
    pub(super) async fn set_rules(&self, ledger: LedgerId, rows: impl Iterator<Item = &StockRow>) -> Result<()> {
        let mut alike = BTreeMap::new();
        for (row, rules) in rows.filter_map(|row| Some((row, row.rules()?))) {
            alike.entry(encode(&rules)).or_insert((rules, Vec::new())).1.push(row.pool.clone());
        }
        let (ledger, mut operations) = (&self.connection.network.ledger(ledger).name, Vec::new());
        for (rules, pools) in alike.into_values() {
            for pools in pools.chunks(POOLS_PER_CHUNK_MAX).map(<[_]>::to_vec) {
                let (key, ledger, rules) = (random_key()?, ledger.clone(), rules.clone());
                operations.push(Operation::SetRules(SetRules { key, ledger, pools, rules, merge: true, create: true }));
            }
        }
        let mut refusal = None;
        let note = |outcome: Outcome| refusal = refusal.take().or(succeeded(outcome).err());
        bulk::write(self.connection, "Setting rules", operations, note).await?;
        refusal.map_or(Ok(()), Err)
    }
}
