use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use crate::trust::{WHOLE, Weight};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Aggregate, Epoch, Hash, Identity, LedgerId, Scheme, Secret, Signature, VoteKey};

pub const VALIDATORS_PER_LEDGER_MAX: usize = 1_000;
pub const CARD_TEXT_BYTES_MAX: usize = 255;
/// Ten percent.
pub const MIN_MARGIN_DEFAULT: u32 = WHOLE / 10;

/// What a validator publishes about itself.
#[derive(Debug, Clone, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub name: String,
    pub region: String,
    /// Where its peers reach it, as `host:port`.
    pub address: String,
    pub identity: Identity,
    pub vote_key: VoteKey,
    pub possession: Aggregate,
    /// By `identity`, over the rest, so that no ledger can give another's validator a false key or address.
    pub signature: Signature,
}

impl Card {
    pub fn new(name: String, region: String, address: String, secret: &Secret) -> Card {
        let (identity, vote_key, possession) = (secret.identity(), secret.vote_key(), secret.prove_possession());
        let mut card = Card { name, region, address, identity, vote_key, possession, signature: Signature([0; 64]) };
        card.signature = secret.sign(&card.digest());
        card
    }

    fn digest(&self) -> Hash {
        Hash::of("chimera/1/card", &(&self.name, &self.region, &self.address, self.vote_key))
    }

    /// Checks the card's text and both of its signatures, at the cost of a pairing.
    pub fn check(&self, scheme: Scheme) -> Result<(), String> {
        let texts = [&self.name, &self.region, &self.address];
        if texts.iter().any(|text| text.is_empty() || text.len() > CARD_TEXT_BYTES_MAX) {
            return Err(format!("a card's name, region and address take 1 to {CARD_TEXT_BYTES_MAX} bytes each"));
        }
        if !self.identity.signed(&self.digest(), &self.signature) {
            return Err(format!("the card of {} is not signed by its identity", self.name));
        }
        if !scheme.possessed(&self.vote_key, &self.possession) {
            return Err(format!("the card of {} has no valid proof of possession", self.name));
        }
        Ok(())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    pub card: Card,
    pub weight: Weight,
}

/// Names one of a ledger's validator sets.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SetId {
    pub ledger: LedgerId,
    pub epoch: Epoch,
}

impl SetId {
    /// Stands for the set of a side whose opening isn't known. No real set has this number.
    pub fn unknown(ledger: LedgerId) -> SetId {
        SetId { ledger, epoch: Epoch::MAX }
    }

    pub fn is_unknown(self) -> bool {
        self.epoch == Epoch::MAX
    }

    #[must_use]
    pub fn next(self) -> SetId {
        SetId { epoch: self.epoch.saturating_add(1), ..self }
    }

    /// Set 0 is its own.
    #[must_use]
    pub fn previous(self) -> SetId {
        SetId { epoch: self.epoch.saturating_sub(1), ..self }
    }
}

/// A ledger's validators and its policy on overlap, for one epoch.
#[derive(Debug, Clone, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSet {
    pub id: SetId,
    pub validators: Vec<Validator>,
    /// The margin, in hundredths of a percent, below which this ledger isn't connected to another.
    pub min_margin: u32,
    /// Whether this ledger refuses bundles with a ledger that it isn't connected to.
    pub require_overlap: bool,
}

impl ValidatorSet {
    /// What a side has until its opening: no validators, and so never a quorum.
    pub fn unknown(ledger: LedgerId) -> &'static Arc<ValidatorSet> {
        static ALL: LazyLock<Vec<Arc<ValidatorSet>>> = LazyLock::new(|| {
            let empty = |id| ValidatorSet { id, validators: Vec::new(), min_margin: WHOLE, require_overlap: false };
            (0..=LedgerId::MAX).map(|ledger| Arc::new(empty(SetId::unknown(ledger)))).collect()
        });
        &ALL[usize::from(ledger)]
    }

    pub fn hash(&self) -> Hash {
        Hash::of("chimera/1/set", self)
    }

    pub fn weight_of(&self, identity: &Identity) -> Weight {
        self.validators.iter().find(|v| v.card.identity == *identity).map_or(0, |v| v.weight)
    }

    /// Whether these, who must be distinct, have more weight than the fault bound allows to be Byzantine. Nobody speaks
    /// for the empty set of a side that hasn't opened.
    pub fn has_correct_among(&self, identities: impl Iterator<Item = Identity>) -> bool {
        let total: u64 = self.validators.iter().map(|validator| u64::from(validator.weight)).sum();
        3 * identities.map(|identity| u64::from(self.weight_of(&identity))).sum::<u64>() >= total.max(1)
    }

    pub fn weight_if(&self, counts: impl Fn(&Validator) -> bool) -> u64 {
        self.validators.iter().filter(|validator| counts(validator)).map(|validator| u64::from(validator.weight)).sum()
    }

    pub fn is_quorum(&self, counts: impl Fn(&Validator) -> bool) -> bool {
        self.weight_if(counts) >= crate::trust::quorum(self.weight_if(|_| true))
    }

    /// Checks everything but the cards' signatures; see [`Card::check`].
    pub fn check_shape(&self) -> Result<(), String> {
        let count = self.validators.len();
        if !(1..=VALIDATORS_PER_LEDGER_MAX).contains(&count) {
            return Err(format!("a ledger has 1 to {VALIDATORS_PER_LEDGER_MAX} validators"));
        }
        if self.id.epoch == Epoch::MAX {
            return Err("the set's number is too high".into());
        }
        if !(1..=WHOLE).contains(&self.min_margin) {
            return Err("min_margin must be above 0% and at most 100%".into());
        }
        let (mut names, mut identities, mut keys) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for Validator { card, weight } in &self.validators {
            if *weight == 0 {
                return Err(format!("{} has no weight", card.name));
            }
            if !(names.insert(&card.name) && identities.insert(card.identity) && keys.insert(card.vote_key)) {
                return Err(format!("{} repeats another validator's name or key", card.name));
            }
        }
        Ok(())
    }

    /// This ledger's margin toward `other`, in hundredths of a percent.
    pub fn margin_toward(&self, other: &ValidatorSet) -> u32 {
        let own = self.validators.iter().map(|v| (v.weight, other.weight_of(&v.card.identity)));
        let foreign = other.validators.iter().filter(|v| self.weight_of(&v.card.identity) == 0);
        crate::trust::margin(&own.chain(foreign.map(|v| (0, v.weight))).collect::<Vec<_>>())
    }

    pub fn connected_to(&self, other: &ValidatorSet) -> bool {
        self.margin_toward(other) >= self.min_margin && other.margin_toward(self) >= other.min_margin
    }
}
