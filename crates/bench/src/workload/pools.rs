//! What a run stocks, and reads again when it is over.

use std::collections::BTreeSet;

use chimera_ops::{Operation, PoolRules, ReadPool, Request, SetRules, Stock};
use chimera_types::Identity;

use super::stock::PoolGroup;
use crate::cast::Cast;

const POOLS_PER_STOCKING: usize = 256;

pub struct Pools {
    run: String,
    pub cast: Cast,
    /// If given, every pool is sold only on its offers.
    pub offer_key: Option<Identity>,
    pub(super) ample: Vec<PoolGroup>,
    pub(super) scarce: Vec<PoolGroup>,
    /// Bookings may pull these. Each is in one group of its base chain.
    pub(super) shared: Vec<PoolGroup>,
}

impl Pools {
    pub(super) fn new(run: String, cast: Cast) -> Pools {
        Pools { run, cast, offer_key: None, ample: Vec::new(), scarce: Vec::new(), shared: Vec::new() }
    }

    pub fn run(&self) -> &str {
        &self.run
    }

    pub fn are_shared(&self) -> bool {
        !self.shared.is_empty()
    }

    fn groups(&self) -> impl Iterator<Item = &PoolGroup> {
        self.ample.iter().chain(&self.scarce).chain(&self.shared)
    }

    /// As the workload names them.
    pub fn ledgers(&self) -> BTreeSet<&str> {
        self.groups().map(|group| group.ledger.as_str()).collect()
    }

    /// The operations with which a ledger's operator stocks its part. They may take effect in any order.
    pub fn stocking(&self, ledger: &str) -> Vec<Request> {
        let mut ops = Vec::new();
        let key = |number: usize| format!("stock-{}-{number}", self.run);
        let shared = self.shared.iter().filter(|group| group.partition == ledger).map(|group| (true, &group.pools));
        let others =
            self.ample.iter().chain(&self.scarce).filter(|group| self.offer_key.is_some() && group.ledger == ledger);
        let others = Vec::from_iter(BTreeSet::from_iter(others.flat_map(|group| group.pools.iter().cloned())));
        for (shared, pools) in shared.chain([(false, &others)]) {
            for pools in pools.chunks(POOLS_PER_STOCKING) {
                ops.push(Operation::SetRules(SetRules {
                    key: key(ops.len()),
                    ledger: ledger.into(),
                    pools: pools.to_vec(),
                    rules: PoolRules {
                        shared,
                        offer_keys: self.offer_key.map(|key| [key].into()),
                        ..PoolRules::default()
                    }
                    .into(),
                    merge: false,
                    create: true,
                }));
            }
        }
        for group in self.groups().filter(|group| group.ledger == ledger && group.size > 0) {
            for pools in group.pools.chunks(POOLS_PER_STOCKING) {
                ops.push(Operation::Stock(Stock {
                    key: key(ops.len()),
                    ledger: ledger.into(),
                    pool: None,
                    pools: pools.to_vec(),
                    units: format!("{}-{}", group.first, group.first + group.size - 1),
                    partition: group.partition.clone(),
                }));
            }
        }
        ops.into_iter().map(|op| self.cast.request(op.into())).collect()
    }

    /// A read of each pool in each of its partitions. Scarce and shared pools list their units.
    pub fn audit(&self) -> impl Iterator<Item = Request> {
        self.groups().enumerate().flat_map(move |(nth, group)| {
            group.pools.iter().cloned().map(move |pool| {
                let (partition, ledger, counts) =
                    (group.partition.clone(), group.ledger.clone(), nth < self.ample.len());
                self.cast.request(Operation::ReadPool(ReadPool { partition, ledger, pool, counts }).into())
            })
        })
    }

    pub fn audit_length(&self) -> usize {
        self.groups().map(|group| group.pools.len()).sum()
    }
}
