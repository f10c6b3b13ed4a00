//! `limit_account` caps the ledger's units that an account holds in each partition.

use super::prelude::*;

bodies! {
    /// Caps the units of this ledger that an account holds in each partition.
    pub struct LimitAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        /// Left out, it lifts the limit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub max_units: Option<u32>,
    }
}

forms! {
    pub struct LimitAccountBody {
        pub account: String,
        pub max_units: Option<u32>,
    }
}

impl Json for LimitAccount {
    fn check(&self) -> Checked {
        short_text("account", &self.account)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for LimitAccount {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::LimitAccount(LimitAccountBody { account: self.account.clone(), max_units: self.max_units }))
    }
}

impl Form for LimitAccountBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && KEY.allows(self.account.len())
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }
}
