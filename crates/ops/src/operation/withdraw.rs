//! `withdraw` takes free units out of sale, and tells the base chain that they can be stocked again.

use super::prelude::*;
use crate::{Amount, Leg};

bodies! {
    /// Takes free units out of sale. They can be stocked again.
    pub struct Withdraw {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
        /// Takes the same units from every pool: only those that are free in all.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// Takes nothing unless all that was asked for is free.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all_or_none: bool,
        pub partition: String,
    }
}

forms! {
    pub struct WithdrawBody {
        pub pools: Vec<PoolDigest>,
        pub amount: Amount,
    }
}

impl Withdraw {
    fn amount(&self) -> Result<Amount, OpError> {
        Amount::of(&self.pools, self.count, self.units.as_ref(), [self.same_units, self.all_or_none])
    }
}

impl Json for Withdraw {
    fn check(&self) -> Checked {
        self.amount().map(drop)
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for Withdraw {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Withdraw(WithdrawBody { pools: digests(&self.pools), amount: self.amount()? }))
    }

    fn holdable(&self) -> (&[Leg], &[String]) {
        (&[], &self.pools)
    }
}

impl Form for WithdrawBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        self.amount.is_valid(self.pools.len())
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::UnitsHome
    }
}
