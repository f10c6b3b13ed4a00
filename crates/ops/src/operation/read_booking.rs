//! `read_booking` shows a booking to its account, or one ledger's legs of it to that ledger's operator.

use super::prelude::*;

bodies! {
    pub struct ReadBooking {
        /// Left out, the key is looked up in all partitions.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        pub partition: String,
        pub booking: String,
        /// For an operator, with `account`: that account's booking, with only this ledger's legs.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ledger: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }
}

impl Json for ReadBooking {
    fn check(&self) -> Checked {
        if self.ledger.is_some() != self.account.is_some() {
            return Err(OpError::invalid(
                "account",
                "an operator gives both ledger and account, and an account neither",
            ));
        }
        self.account.iter().try_for_each(|account| short_text("account", account))?;
        short_text("booking", &self.booking)
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([given(&["ledger", "account"], &[]), given(&[], &["ledger", "account"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, self.ledger.as_deref())
    }
}

impl Read for ReadBooking {
    fn role(&self) -> Role<'_> {
        self.ledger.as_deref().map_or(Role::Account, Role::Operator)
    }
}
