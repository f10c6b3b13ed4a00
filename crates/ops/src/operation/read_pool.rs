//! `read_pool` shows one pool's units and rules in a partition.

use super::prelude::*;

bodies! {
    pub struct ReadPool {
        pub partition: String,
        pub ledger: String,
        pub pool: String,
        /// Answers with how many units there are, instead of which.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub counts: bool,
    }
}

impl Json for ReadPool {
    fn check(&self) -> Checked {
        pool_name("pool", &self.pool)
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        std::iter::once(&mut self.pool)
    }
}

impl Read for ReadPool {
    fn role(&self) -> Role<'_> {
        Role::Anyone
    }

    fn side(&self) -> Option<&str> {
        Some(&self.ledger)
    }
}
