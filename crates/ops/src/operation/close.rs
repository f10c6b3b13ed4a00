//! `close` takes units out of sale wherever they are, and `reopen` puts them back. They share their forms.

use super::prelude::*;
use crate::OpKind;

bodies! {
    /// Takes units out of sale in every partition, or puts them back. A booked unit stays booked, and closed.
    pub struct Close {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        /// Left out, it is every unit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
    }
}

forms! {
    pub struct CloseBody {
        pub pools: Vec<PoolDigest>,
        pub units: Units,
        pub closes: bool,
    }
}

pub(super) enum Reopen {}

impl Close {
    fn body(&self, closes: bool) -> Result<Body, OpError> {
        Ok(Body::Close(CloseBody { pools: digests(&self.pools), units: units_or_every(self.units.as_ref())?, closes }))
    }
}

impl<Name> Json<Name> for Close {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS).and(units_or_every(self.units.as_ref()).map(drop))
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

impl Write for Close {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        self.body(true)
    }
}

impl Write<Reopen> for Close {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        self.body(false)
    }
}

impl Form for CloseBody {
    fn work(&self) -> usize {
        self.pools.len() * 4 * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && POOLS.allows(self.pools.len()) && CLOSED_RANGES.allows(self.units.runs().len())
    }

    fn kind(&self, _: OpKind) -> OpKind {
        if self.closes { OpKind::Close } else { OpKind::Reopen }
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
