//! `allow_partners` adds to the ledgers with which a ledger is booked, and tells its base chain of their charters.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Charter, Hash, LedgerId, Rules, Source};

use super::prelude::*;

/// A ledger, with the id of its charter if it has one.
pub type Partner = (LedgerId, Option<Hash>);

bodies! {
    /// Adds to the list of the ledgers with which this one may be booked. At first, ledgers of the genesis allow each other.
    pub struct AllowPartners {
        pub key: String,
        pub ledger: String,
        /// Ledgers' names. Each of them must allow this ledger too.
        #[serde(default)]
        pub partners: Vec<String>,
        /// One more partner, of which the ledger's validators then learn. A ledger with a charter is first allowed in this way.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<Object>))]
        pub charter: Option<Arc<Charter>>,
    }
}

forms! {
    pub struct AllowPartnersBody {
        /// Ascending.
        pub partners: Vec<Partner>,
        pub charter: Option<Arc<Charter>>,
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
        let partners = partners.map(|ledger| ledger.map(|ledger| (ledger, network.charter_id(ledger))));
        let mut partners: BTreeMap<_, _> = partners.collect::<Result<_, _>>()?;
        if let Some(charter) = &self.charter {
            let fits = Arc::new(network.clone()).with_charter(charter, Source::Consent);
            fits.map_err(|problem| OpError::invalid("charter", problem))?;
            partners.insert(charter.number(), Some(charter.id()));
        }
        let (partners, charter) = (partners.into_iter().collect(), self.charter.clone());
        Ok(Body::AllowPartners(Box::new(AllowPartnersBody { partners, charter })))
    }
}

impl Form for AllowPartnersBody {
    fn work(&self) -> usize {
        // Each card takes a pairing, so a batch has room for only one charter.
        if self.charter.is_some() { BATCH_WORK_MAX as usize * 3 / 4 } else { POLICY_WORK }
    }

    fn is_valid(&self, site: Site) -> bool {
        let fits = |charter: &Arc<Charter>| {
            charter.network == site.network.id()
                && charter.check_shape().is_ok()
                && self.partners.contains(&(charter.number(), Some(charter.id())))
        };
        site.is_base_chain() && self.partners.is_sorted_by(|a, b| a.0 < b.0) && self.charter.iter().all(fits)
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.opens_sides()
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }
}
