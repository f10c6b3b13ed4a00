use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    CHARTERED_FROM, Identity, LEDGERS_MAX, LEDGERS_PER_PARTITION_MAX, LedgerId, Members, Scheme, SetId, ValidatorSet,
};

/// Formats 1 and 2 have the same fields and meaning.
pub const GENESIS_FORMAT: u32 = 2;

/// The public starting point of a network. Its hash is the network's name in every signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format: u32,
    pub name: String,
    /// Sorted by name.
    pub ledgers: Vec<Ledger>,
    /// Each partition's ledgers, ascending. Every ledger has a base chain among them.
    pub partitions: Vec<Vec<LedgerId>>,
    /// Round trips between regions. They guide the choice of leaders, and may be left empty.
    pub round_trips_ms: BTreeMap<String, BTreeMap<String, u32>>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    pub name: String,
    pub operator: Identity,
    /// The accounts that the ledger admits at the start, by name.
    pub accounts: BTreeMap<String, Identity>,
    pub set: Arc<ValidatorSet>,
}

impl Genesis {
    /// Checks every key, and every card's signatures at a pairing each. Whoever is given a genesis does this once.
    pub fn check_cards(&self) -> Result<(), String> {
        check_cards(&self.ledgers, Scheme::Bls)
    }

    pub(crate) fn check_shape(&self) -> Result<(), String> {
        if !(1..=GENESIS_FORMAT).contains(&self.format) {
            return Err(format!(
                "the genesis has format {}, and this program reads up to {GENESIS_FORMAT}",
                self.format
            ));
        }
        if !(1..=LEDGERS_MAX).contains(&self.ledgers.len()) || !self.ledgers.is_sorted_by(|a, b| a.name < b.name) {
            return Err("a genesis lists 1 to 255 ledgers, sorted by name, each once".into());
        }
        for (ledger, id) in self.ledgers.iter().zip(0..=LedgerId::MAX) {
            ledger.check_shape(id)?;
            if !self.partitions.contains(&vec![id]) {
                return Err(format!("{} needs a base chain", ledger.name));
            }
        }
        let distinct =
            self.partitions.iter().filter(|p| is_partition(p, self.ledgers.len())).collect::<BTreeSet<_>>().len();
        if distinct != self.partitions.len() || distinct > usize::from(CHARTERED_FROM) {
            return Err(format!("each partition is listed once, as 1 to {LEDGERS_PER_PARTITION_MAX} ledgers in order"));
        }
        Ok(())
    }
}

impl Ledger {
    pub fn check_name(name: &str) -> Result<(), String> {
        let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-' || c == '_';
        if !(1..=32).contains(&name.len()) || !name.chars().all(plain) {
            return Err(format!("ledger name {name:?} must be 1 to 32 of a-z, 0-9, - and _"));
        }
        Ok(())
    }

    pub(crate) fn check_shape(&self, id: LedgerId) -> Result<(), String> {
        Ledger::check_name(&self.name)?;
        if self.set.id != (SetId { ledger: id, epoch: 0 }) {
            return Err(format!("{} needs a set numbered 0", self.name));
        }
        self.set.check_shape().map_err(|problem| format!("{}: {problem}", self.name))
    }
}

/// Whether these can be the ledgers of a partition, in a network with `count` ledgers.
pub(crate) fn is_partition(ledgers: &[LedgerId], count: usize) -> bool {
    Members::new(ledgers).is_some() && ledgers.iter().all(|&ledger| usize::from(ledger) < count)
}

pub(crate) fn check_cards(ledgers: &[Ledger], scheme: Scheme) -> Result<(), String> {
    let mut checked = BTreeSet::new();
    let cards = ledgers.iter().flat_map(|ledger| &ledger.set.validators).map(|v| &v.card);
    let authors = ledgers.iter().flat_map(|ledger| ledger.accounts.values().chain([&ledger.operator]));
    if let Some(weak) = authors.chain(cards.clone().map(|card| &card.identity)).find(|key| key.is_weak()) {
        return Err(format!("anybody can sign for the key {weak}"));
    }
    cards.filter(|card| checked.insert(crate::encode(card))).try_for_each(|card| card.check(scheme))
}
