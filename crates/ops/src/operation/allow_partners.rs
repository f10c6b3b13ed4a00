//! `allow_partners` names the ledgers with which a ledger opens partitions.

use chimera_types::{LedgerId, Rules};

use super::prelude::*;

bodies! {
    /// Replaces the list of the ledgers with which this one may be booked. At first, ledgers of the genesis allow each other.
    pub struct AllowPartners {
        pub key: String,
        pub ledger: String,
        /// Ledgers' names. Each of them must allow this ledger too.
        pub partners: Vec<String>,
    }
}

forms! {
    pub struct AllowPartnersBody {
        /// Ascending.
        pub partners: Vec<LedgerId>,
    }
}

impl Json for AllowPartners {
    fn check(&self) -> Checked {
        within("partners", self.partners.len(), ALLOWED)
    }

    fn constraints() -> Constraints {
        Constraints::default().field("partners", items(ALLOWED))
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for AllowPartners {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let partners = self.partners.iter().map(|name| ledger_named(network, "partners", name));
        let partners: std::collections::BTreeSet<_> = partners.collect::<Result<_, _>>()?;
        Ok(Body::AllowPartners(AllowPartnersBody { partners: partners.into_iter().collect() }))
    }
}

impl Form for AllowPartnersBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && self.partners.is_sorted_by(|a, b| a < b)
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.opens_sides()
    }
}
