//! `statement` changes nothing. It certifies the [running total](crate::Total) of one ledger and one account.

use chimera_types::{LedgerId, Rules};

use super::prelude::*;

bodies! {
    /// Certifies a count and a hash of the changes between a ledger and an account, at all heights below its own.
    pub struct DrawStatement {
        pub key: String,
        pub partition: String,
        pub ledger: String,
        /// Only the ledger's operator names it. An account gets its own statement.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }
}

forms! {
    pub struct StatementBody {
        pub ledger: LedgerId,
        pub account: Option<String>,
    }
}

impl DrawStatement {
    pub(super) fn operator(&self) -> Option<&str> {
        self.account.as_ref().map(|_| &*self.ledger)
    }
}

impl Json for DrawStatement {
    fn check(&self) -> Checked {
        self.account.as_ref().map_or(Ok(()), |account| short_text("account", account))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }
}

impl Write for DrawStatement {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let ledger = ledger_named(network, "ledger", &self.ledger)?;
        Ok(Body::Statement(StatementBody { ledger, account: self.account.clone() }))
    }
}

impl Form for StatementBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        (site.ledgers().contains(&self.ledger) && site.operator == self.account.as_ref().map(|_| self.ledger))
            && self.account.iter().all(|name| KEY.allows(name.len()))
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.keeps_totals()
    }
}
