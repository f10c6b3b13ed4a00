//! `rotate_operator` sets the keys that may sign for the ledger's operator.

use chimera_types::Identity;

use super::prelude::*;

bodies! {
    /// Sets the keys that may sign for the ledger's operator.
    pub struct RotateOperator {
        pub key: String,
        pub ledger: String,
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
        pub identities: Vec<Identity>,
    }
}

forms! {
    pub struct RotateOperatorBody {
        pub identities: Vec<Identity>,
    }
}

impl Json for RotateOperator {
    fn check(&self) -> Checked {
        strong_keys(&self.identities, OPERATOR_KEYS)
    }

    fn constraints() -> Constraints {
        Constraints::default().field("identities", keys(OPERATOR_KEYS))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for RotateOperator {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::RotateOperator(RotateOperatorBody { identities: self.identities.clone() }))
    }
}

impl Form for RotateOperatorBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && OPERATOR_KEYS.allows(self.identities.len())
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }

    fn names_weak_key(&self) -> bool {
        self.identities.iter().any(Identity::is_weak)
    }
}
