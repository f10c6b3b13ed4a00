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
        /// Only for `reopen`: leaves closed the units that a recovery had closed, and that have been closed again since.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub spare_later: bool,
    }
}

forms! {
    pub struct CloseBody {
        pub pools: Vec<PoolDigest>,
        pub units: Units,
        pub closes: bool,
    }

    /// A reopening with `spare_later`.
    pub struct ReopenListedBody {
        pub pools: Vec<PoolDigest>,
        pub units: Units,
    }
}

pub(super) enum Reopen {}

impl Close {
    fn body(&self, closes: bool) -> Result<Body, OpError> {
        let (pools, units) = (digests(&self.pools), units_or_every(self.units.as_ref())?);
        match (self.spare_later, closes) {
            (false, _) => Ok(Body::Close(CloseBody { pools, units, closes })),
            (true, false) => Ok(Body::ReopenListed(Box::new(ReopenListedBody { pools, units }))),
            (true, true) => Err(OpError::invalid("spare_later", "only `reopen` takes it")),
        }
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

fn work_of(pools: &[PoolDigest]) -> usize {
    pools.len() * 4 * POOL_WORK
}

fn is_valid(pools: &[PoolDigest], units: &Units, site: Site) -> bool {
    site.is_base_chain() && POOLS.allows(pools.len()) && CLOSED_RANGES.allows(units.runs().len())
}

impl Form for CloseBody {
    fn work(&self) -> usize {
        work_of(&self.pools)
    }

    fn is_valid(&self, site: Site) -> bool {
        is_valid(&self.pools, &self.units, site)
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

impl Form for ReopenListedBody {
    fn work(&self) -> usize {
        work_of(&self.pools)
    }

    fn is_valid(&self, site: Site) -> bool {
        is_valid(&self.pools, &self.units, site)
    }

    fn is_known_to(&self, rules: chimera_types::Rules) -> bool {
        rules.lists_spare_later_closures()
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
