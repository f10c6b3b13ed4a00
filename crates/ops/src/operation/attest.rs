//! `attest` changes nothing. It is a write so that its answer has a certificate.

use chimera_types::Rules;

use super::prelude::*;

bodies! {
    /// Certifies what a booking holds at this block. One that doesn't stand is refused with its state.
    pub struct Attest {
        pub key: String,
        pub partition: String,
        /// The booking's key.
        pub booking: String,
        /// For an operator, which gets only this ledger's legs of the booking of `account`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ledger: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }
}

forms! {
    pub struct AttestBody {
        pub booking: Key,
        /// Only an operator names it.
        pub account: Option<String>,
    }
}

impl Attest {
    pub(super) fn operator(&self) -> Option<&str> {
        self.ledger.as_deref()
    }
}

impl Json for Attest {
    fn check(&self) -> Checked {
        match (&self.ledger, &self.account) {
            (None, None) => other_key("booking", &self.booking, &self.key),
            (Some(_), Some(account)) => short_text("account", account).and(short_text("booking", &self.booking)),
            _ => Err(OpError::invalid("account", "goes together with ledger")),
        }
    }

    fn constraints() -> Constraints {
        Constraints::default().any_of([given(&["ledger", "account"], &[]), given(&[], &["ledger", "account"])])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, self.ledger.as_deref())
    }
}

impl Write for Attest {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        Ok(Body::Attest(AttestBody { booking: wire_key(&self.booking)?, account: self.account.clone() }))
    }
}

impl Form for AttestBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        self.account.is_some() == site.operator.is_some() && self.account.iter().all(|name| KEY.allows(name.len()))
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.amends_legs()
    }

    fn booking(&self) -> Option<&Key> {
        Some(&self.booking)
    }
}
