//! `set_capacity` says how many of a shared pool's units may be booked at once, for a supplier that also sells elsewhere.

use super::prelude::*;

bodies! {
    /// Gives each of these shared pools a count, and stocks or withdraws units to match it.
    pub struct SetCapacity {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        /// The most that may be booked in all partitions together, with those that are booked already.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<u32>,
        /// In place of `units`: ends the count, and leaves the units as they are.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub lift: bool,
        /// A pool that has had a higher one keeps its count.
        pub version: u64,
    }
}

forms! {
    pub struct SetCapacityBody {
        pub pools: Vec<PoolDigest>,
        /// Nothing lifts the count.
        pub units: Option<u32>,
        pub version: u64,
    }
}

impl Json for SetCapacity {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS)?;
        match (self.units, self.lift) {
            (Some(units), false) => within("units", units as usize, CAPACITY)?,
            (None, true) => {}
            (None, false) => return Err(OpError::invalid("units", "is missing")),
            (Some(_), true) => return Err(OpError::invalid("lift", "can't go with units")),
        }
        within("version", self.version as usize, VERSION)
    }

    fn constraints() -> Constraints {
        Constraints::default()
            .field("units", between(CAPACITY))
            .field("version", between(VERSION))
            .any_of([given(&["pools", "units"], &["lift"]), given(&["pools", "lift"], &["units"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for SetCapacity {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::SetCapacity(SetCapacityBody { pools: digests(&self.pools), units: self.units, version: self.version }))
    }
}

impl Form for SetCapacityBody {
    fn work(&self) -> usize {
        self.pools.len() * 2 * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        (site.is_base_chain() && POOLS.allows(self.pools.len()) && VERSION.allows(self.version as usize))
            && self.units.is_none_or(|units| CAPACITY.allows(units as usize))
    }

    fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
        rules.counts_pools()
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
