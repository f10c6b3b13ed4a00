//! `retire` closes pools for good, so that they can be pruned with their bookings.

use super::prelude::*;

bodies! {
    /// Closes pools for good, in every partition. Seven days later their bookings and keys may be pruned.
    pub struct Retire {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
    }
}

forms! {
    pub struct RetireBody {
        pub pools: Vec<PoolDigest>,
    }
}

impl Json for Retire {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS)
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([given(&["pools"], &[])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for Retire {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Retire(RetireBody { pools: digests(&self.pools) }))
    }
}

impl Form for RetireBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && POOLS.allows(self.pools.len())
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
