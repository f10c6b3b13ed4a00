//! `read_account` shows what a ledger allows an account.

use super::prelude::*;

bodies! {
    /// An account's standing with a ledger, and the units that count against its cap in a partition.
    pub struct ReadAccount {
        pub partition: String,
        pub ledger: String,
        /// For the ledger's operator. An account reads its own.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }
}

impl Json for ReadAccount {
    fn check(&self) -> Checked {
        self.account.iter().try_for_each(|account| short_text("account", account))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }
}

impl Read for ReadAccount {
    fn role(&self) -> Role<'_> {
        if self.account.is_some() { Role::Operator(&self.ledger) } else { Role::Account }
    }
}
