//! `suspend_account` stops an account from booking and confirming, or lets it resume.

use super::prelude::*;

bodies! {
    /// A suspended account can cancel and read, but can't book or confirm.
    pub struct SuspendAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        pub suspended: bool,
    }
}

forms! {
    pub struct SuspendAccountBody {
        pub account: String,
        pub suspended: bool,
    }
}

impl Json for SuspendAccount {
    fn check(&self) -> Checked {
        short_text("account", &self.account)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for SuspendAccount {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::SuspendAccount(SuspendAccountBody { account: self.account.clone(), suspended: self.suspended }))
    }
}

impl Form for SuspendAccountBody {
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
