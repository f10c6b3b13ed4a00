//! `stock` issues units on the base chain, and sends them to the partition that will sell them.

use super::prelude::*;

bodies! {
    /// Adds `units` to `pool`, or to each of `pools`. If the ledger already has any of them, all are refused.
    pub struct Stock {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        /// Inclusive ranges, such as `0-199`.
        pub units: String,
        /// Where the units will be sold.
        pub partition: String,
    }
}

forms! {
    pub struct StockBody {
        pub pools: Vec<String>,
        pub units: Units,
        pub to: PartitionId,
    }
}

impl Json for Stock {
    fn check(&self) -> Checked {
        match &self.pool {
            Some(_) if !self.pools.is_empty() => Err(OpError::invalid("pools", "can't go with pool")),
            Some(pool) => pool_name("pool", pool),
            None if self.pools.is_empty() => Err(OpError::invalid("pool", "is missing")),
            None => distinct_pools(&self.pools, POOLS),
        }?;
        parse_ranges(&self.units).map(drop)
    }

    fn constraints() -> Constraints {
        Constraints::default()
            .field("units", ranges())
            .any_of([given(&["pool"], &["pools"]), given(&["pools"], &["pool"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pool.iter_mut().chain(&mut self.pools)
    }
}

impl Write for Stock {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Stock(StockBody {
            pools: self.pool.iter().chain(&self.pools).map(|name| nfc(name).into_owned()).collect(),
            units: parse_ranges(&self.units)?,
            to: partition_named(network, "partition", &self.partition, Some(&self.ledger))?,
        }))
    }

    fn destination(&self) -> Option<&str> {
        Some(&self.partition)
    }
}

impl Form for StockBody {
    fn work(&self) -> usize {
        self.pools.len() * (POOL_WORK + self.units.runs().len() / 16)
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain()
            && site.may_send_to(self.to)
            && are_pool_names(&self.pools)
            && RANGES.allows(self.units.runs().len())
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Names(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::UnitsTo(self.to)
    }
}
