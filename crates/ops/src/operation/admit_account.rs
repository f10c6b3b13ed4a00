//! `admit_account` sets the keys that may sign for an account, in every partition of the ledger.

use chimera_types::Identity;

use super::prelude::*;

bodies! {
    /// Sets the keys that may sign for an account. The account keeps its bookings. With no keys it is shut out.
    pub struct AdmitAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
        pub identities: Vec<Identity>,
    }
}

forms! {
    pub struct AdmitAccountBody {
        pub account: String,
        pub identities: Vec<Identity>,
    }
}

impl Json for AdmitAccount {
    fn check(&self) -> Checked {
        short_text("account", &self.account).and(strong_keys(&self.identities, ACCOUNT_KEYS))
    }

    fn constraints() -> Constraints {
        Constraints::default().field("identities", keys(ACCOUNT_KEYS))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for AdmitAccount {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::AdmitAccount(AdmitAccountBody { account: self.account.clone(), identities: self.identities.clone() }))
    }
}

impl Form for AdmitAccountBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && KEY.allows(self.account.len()) && ACCOUNT_KEYS.allows(self.identities.len())
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }

    fn names_weak_key(&self) -> bool {
        self.identities.iter().any(Identity::is_weak)
    }
}
