//! `set_validators` makes the ledger's next validator set, to which each of its partitions then hands over.

use chimera_types::Card;

use super::prelude::*;

bodies! {
    /// Makes the ledger's next validator set. What isn't named stays as it is.
    pub struct SetValidators {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub validators: Vec<ValidatorChange>,
        /// In hundredths of a percent.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub min_margin: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub require_overlap: Option<bool>,
        /// Makes it an error unless each validator that it names has that weight already, as when only cards change.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_weights: bool,
        /// Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub force: bool,
    }

    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct ValidatorChange {
        pub name: String,
        /// 0 removes the validator.
        pub weight: u32,
        /// Needed for a validator that joins the ledger, or changes its keys or address.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<Object>))]
        pub card: Option<Card>,
    }
}

forms! {
    pub struct SetValidatorsBody {
        pub changes: Vec<ValidatorChange>,
        pub min_margin: Option<u32>,
        pub require_overlap: Option<bool>,
    }
}

impl Json for SetValidators {
    fn check(&self) -> Checked {
        if self.validators.is_empty() && self.min_margin.is_none() && self.require_overlap.is_none() {
            return Err(OpError::invalid("validators", "give validators, min_margin or require_overlap"));
        }
        within("validators", self.validators.len(), VALIDATOR_CHANGES)?;
        within("validators", self.validators.iter().filter(|v| v.card.is_some()).count(), CARDS)?;
        self.min_margin.map_or(Ok(()), |margin| within("min_margin", margin as usize, MARGIN))?;
        if let Some(index) =
            self.validators.iter().position(|v| v.card.as_ref().is_some_and(|card| card.identity.is_weak()))
        {
            return Err(OpError::invalid(format_args!("validators[{index}].card.identity"), WEAK_KEY));
        }
        match self.validators.iter().position(|v| v.card.as_ref().is_some_and(|card| card.name != v.name)) {
            Some(index) => Err(OpError::invalid(format_args!("validators[{index}].card"), "is another validator's")),
            None => Ok(()),
        }
    }

    fn constraints() -> Constraints {
        Constraints::default()
            .field("validators", items(VALIDATOR_CHANGES))
            .field("min_margin", between(MARGIN))
            .any_of(["validators", "min_margin", "require_overlap"].map(|one| given(&[one], &[])))
            .part("ValidatorChange", Constraints::default())
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for SetValidators {
    fn compile(&self, _: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let SetValidators { min_margin, require_overlap, .. } = *self;
        Ok(Body::SetValidators(SetValidatorsBody { changes: self.validators.clone(), min_margin, require_overlap }))
    }
}

impl Form for SetValidatorsBody {
    fn work(&self) -> usize {
        PAIRING_WORK as usize * (1 + self.changes.iter().filter(|change| change.card.is_some()).count())
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain() && VALIDATOR_CHANGES.allows(self.changes.len())
    }

    fn names_weak_key(&self) -> bool {
        self.changes.iter().flat_map(|change| &change.card).any(|card| card.identity.is_weak())
    }
}
