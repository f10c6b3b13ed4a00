//! `approve` gives the ledger's approval to an addition. Its certificate goes into the [`crate::Directory`].

use std::sync::Arc;

use chimera_types::{Hash, ValidatorSet};
use serde_json::json;

use super::prelude::*;

bodies! {
    /// Gives the ledger's approval to the network's next ledger or partition.
    pub struct Approve {
        pub key: String,
        pub ledger: String,
        pub approval: Approval,
    }

    /// What a base chain is told of an addition; see [`crate::Proposal`].
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct Approval {
        /// The addition's hash.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub addition: Hash,
        /// That of the addition before, or of the genesis.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub previous: Hash,
        /// The number of the new partition.
        #[cfg_attr(feature = "openapi", schema(value_type = u16))]
        pub partition: PartitionId,
        /// The hash of this ledger's present validator set.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub set: Hash,
        /// The sets of the ledgers that this one will share the partition with, if any. With its own among them, the
        /// ledger only returns to a partition that it had given up.
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<Object>))]
        pub partners: Vec<Arc<ValidatorSet>>,
        /// Gives up the ledger's last approval, which was for an addition that others have not approved.
        #[serde(default)]
        pub replace: bool,
    }
}

impl Approval {
    /// In place of an addition's hash, with `replace`: the ledger gives up its last approval for no other.
    pub const NOTHING: Hash = Hash::ZERO;
}

impl Json for Approve {
    fn check(&self) -> Checked {
        within("approval.partners", self.approval.partners.len(), PARTNERS)
    }

    fn constraints() -> Constraints {
        let approval = Constraints::default()
            .field("addition", hash())
            .field("previous", hash())
            .field("set", hash())
            .field("partition", json!({"minimum": 0, "maximum": chimera_types::LISTED_MAX - 1}))
            .field("partners", items(PARTNERS));
        Constraints::default().part("Approval", approval)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for Approve {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Approve(Box::new(self.approval.clone())))
    }
}

impl Form for Approval {
    fn work(&self) -> usize {
        // Each partner's card takes a pairing, so a batch has room for only one of these.
        BATCH_WORK_MAX as usize * 3 / 4
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && !self.partition.is_opened() && PARTNERS.allows(self.partners.len())
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }
}
