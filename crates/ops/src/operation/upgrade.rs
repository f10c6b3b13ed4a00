//! `upgrade` gives the ledger's consent to newer rules.

use chimera_types::Rules;
use serde_json::json;

use super::prelude::*;

bodies! {
    /// Gives the ledger's consent to newer rules. A partition takes them up once all of its ledgers have consented.
    pub struct Upgrade {
        pub key: String,
        pub ledger: String,
        /// The number of the rules, which every validator of the ledger must know.
        pub rules: u32,
    }
}

forms! {
    pub struct UpgradeBody {
        pub rules: u32,
    }
}

impl Json for Upgrade {
    fn check(&self) -> Checked {
        let unknown =
            || OpError::invalid("rules", format_args!("this program knows rules 1 to {}", Rules::LATEST.number()));
        Rules::numbered(self.rules).map(drop).ok_or_else(unknown)
    }

    fn constraints() -> Constraints {
        Constraints::default().field("rules", json!({"minimum": 1, "maximum": Rules::LATEST.number()}))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for Upgrade {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Upgrade(UpgradeBody { rules: self.rules }))
    }
}

impl Form for UpgradeBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        // So a ledger can consent only to rules that a quorum of its validators knows.
        site.is_base_chain() && Rules::numbered(self.rules).is_some()
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }
}
