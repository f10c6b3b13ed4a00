//! `list_bookings` shows an operator the bookings that stand on some of its pools.

use super::prelude::*;

bodies! {
    /// For an operator: the bookings that stand on these pools, one partition after another.
    pub struct ListBookings {
        pub ledger: String,
        pub pools: Vec<String>,
        /// Only the bookings that have any of these units.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
        /// Only those in this partition.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        /// The `next` of the page before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }
}

impl Json for ListBookings {
    fn check(&self) -> Checked {
        distinct_pools(&self.pools, POOLS)?;
        self.units.as_ref().map(UnitList::parse).transpose().and(page_size(self.limit))
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([given(&["pools"], &[])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        self.start(network).map(|(partition, _)| partition)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Read for ListBookings {
    fn role(&self) -> Role<'_> {
        Role::Operator(&self.ledger)
    }

    fn items(&self) -> u32 {
        self.limit.unwrap_or(PAGE_DEFAULT)
    }
}
