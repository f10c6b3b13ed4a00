//! `revoke` is an operator's order to end one booking, or all bookings on some pools.

use super::prelude::*;

bodies! {
    /// Ends bookings, with every leg on every ledger: one, given by `partition`, `account` and `booking`, or all on `pools`.
    /// A booking whose `on_revoke` is `leg` loses only the legs that this covers.
    pub struct Revoke {
        pub key: String,
        pub ledger: String,
        /// Shown in the feeds.
        pub reason: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub booking: Option<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        /// With `pools`: only the bookings that have any of these units.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
    }
}

forms! {
    pub struct RevokeBookingBody {
        pub account: String,
        pub booking: Key,
        pub reason: String,
    }

    pub struct RevokePoolsBody {
        pub pools: Vec<PoolDigest>,
        pub units: Units,
        pub reason: String,
    }
}

impl Json for Revoke {
    fn check(&self) -> Checked {
        let Revoke { reason, partition, account, booking, pools, units, .. } = self;
        within("reason", reason.len(), REASON)?;
        match (partition, account, booking) {
            (None, None, None) => distinct_pools(pools, POOLS).and(units_or_every(units.as_ref()).map(drop)),
            (Some(_), Some(account), Some(booking)) if pools.is_empty() && units.is_none() => {
                short_text("account", account).and(short_text("booking", booking))
            }
            _ => Err(OpError::invalid("booking", "give either partition, account and booking, or else pools")),
        }
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([
            given(&["partition", "account", "booking"], &["pools", "units"]),
            given(&["pools"], &["partition", "account", "booking"]),
        ])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        match &self.partition {
            Some(name) => partition_named(network, "partition", name, Some(&self.ledger)),
            None => base_chain(network, &self.ledger),
        }
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.pools.iter_mut()
    }
}

impl Write for Revoke {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let reason = self.reason.clone();
        if let (Some(account), Some(booking)) = (self.account.clone(), &self.booking) {
            return Ok(Body::RevokeBooking(RevokeBookingBody { account, booking: wire_key(booking)?, reason }));
        }
        let units = units_or_every(self.units.as_ref())?;
        Ok(Body::RevokePools(RevokePoolsBody { pools: digests(&self.pools), units, reason }))
    }

    fn destination(&self) -> Option<&str> {
        self.partition.as_deref()
    }
}

impl Form for RevokeBookingBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        KEY.allows(self.account.len()) && REASON.allows(self.reason.len())
    }
}

impl Form for RevokePoolsBody {
    fn work(&self) -> usize {
        self.pools.len() * POOL_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain()
            && POOLS.allows(self.pools.len())
            && CLOSED_RANGES.allows(self.units.runs().len())
            && REASON.allows(self.reason.len())
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&self.pools)
    }

    fn reach(&self) -> Reach {
        Reach::Pools
    }
}
