//! `move` takes free units out of one partition, and sends them to another of the ledger's.

use super::prelude::*;
use crate::Leg;

bodies! {
    /// Moves free units: `units` or up to `count` from each of `pools`, or one page of `all`.
    pub struct Move {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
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
        /// Every free unit in one page of the ledger's pools. The outcome says how many `pages` there are.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all: bool,
        /// With `all`: the page, from 0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub page: Option<u32>,
        pub from: String,
        pub to: String,
    }
}

forms! {
    pub struct MoveBody {
        pub pools: Vec<PoolDigest>,
        pub amount: Amount,
        pub to: PartitionId,
    }

    pub struct MoveAllBody {
        pub page: u32,
        pub to: PartitionId,
    }
}

impl Move {
    fn amount(&self) -> Result<Amount, OpError> {
        Amount::of(&self.pools, self.count, self.units.as_ref(), [self.same_units, self.all_or_none])
    }
}

impl Json for Move {
    fn check(&self) -> Checked {
        if self.from == self.to {
            return Err(OpError::invalid("to", "must differ from `from`"));
        }
        match self.all {
            true if self.same_units || self.all_or_none => {
                Err(OpError::invalid("all", "can't go with same_units or all_or_none"))
            }
            true if self.pools.is_empty() && self.count.is_none() && self.units.is_none() => Ok(()),
            true => Err(OpError::invalid("all", "can't go with pools, count or units")),
            false if self.page.is_some() => Err(OpError::invalid("page", "goes only with all")),
            false => self.amount().map(drop),
        }
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([
            given(&["pools", "count"], &["units", "all", "page"]),
            given(&["pools", "units"], &["count", "all", "page"]),
            given(&["all"], &["pools", "count", "units", "same_units", "all_or_none"]),
        ])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "from", &self.from, Some(&self.ledger))
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for Move {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let to = partition_named(network, "to", &self.to, Some(&self.ledger))?;
        Ok(if self.all {
            Body::MoveAll(MoveAllBody { page: self.page.unwrap_or(0), to })
        } else {
            Body::Move(MoveBody { pools: digests(&self.pools), amount: self.amount()?, to })
        })
    }

    fn holdable(&self) -> (&[Leg], &[String]) {
        (&[], &self.pools)
    }

    fn destination(&self) -> Option<&str> {
        Some(&self.to)
    }
}

impl Form for MoveBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        self.amount.is_valid(self.pools.len()) && site.may_send_to(self.to) && self.to != site.partition
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::UnitsTo(self.to)
    }
}

impl Form for MoveAllBody {
    fn work(&self) -> usize {
        POOLS_PER_OPERATION_MAX * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.may_send_to(self.to) && self.to != site.partition
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Page(self.page)
    }

    fn reach(&self) -> Reach {
        Reach::UnitsTo(self.to)
    }
}

/// How much a move or a withdrawal takes from each pool, as far as it is free.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amount {
    UpTo(u32),
    Units(Units),
    /// Up to `count` of the units `among`, on one condition or both. Every listed pool must be on sale.
    Strict {
        count: u32,
        among: Units,
        same_units: bool,
        all_or_none: bool,
    },
}

impl Amount {
    pub fn most(&self) -> usize {
        match self {
            Amount::UpTo(count) | Amount::Strict { count, .. } => *count as usize,
            Amount::Units(units) => units.len(),
        }
    }

    pub(super) fn of(
        pools: &[String],
        count: Option<u32>,
        units: Option<&UnitList>,
        [same_units, all_or_none]: [bool; 2],
    ) -> Result<Amount, OpError> {
        distinct_pools(pools, POOLS)?;
        let (field, amount) = match (count, units) {
            (Some(count), None) => ("count", Amount::UpTo(count)),
            (None, Some(units)) => ("units", Amount::Units(units.parse()?)),
            _ => return Err(count_or_units()),
        };
        within(field, amount.most(), moved_units(pools.len()))?;
        if !(same_units || all_or_none) {
            return Ok(amount);
        }
        let count = amount.most() as u32;
        let among = if let Amount::Units(units) = amount { units } else { Units::every() };
        Ok(Amount::Strict { count, among, same_units, all_or_none })
    }

    pub(super) fn is_valid(&self, pools: usize) -> bool {
        // A count beyond the size of a pool does no harm.
        POOLS.allows(pools)
            && Limit { most: UNITS_PER_MOVE_MAX / pools, ..POOL_UNITS }.allows(self.most())
            && !matches!(self, Amount::Strict { among, .. } if !RANGES.allows(among.runs().len()))
    }
}
