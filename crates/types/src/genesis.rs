use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Identity, LedgerId, PartitionId, Scheme, SetId, ValidatorSet};

pub const GENESIS_FORMAT: u32 = 1;
pub const LEDGERS_PER_PARTITION_MAX: usize = 8;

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

/// A genesis whose shape was checked.
#[derive(Debug)]
pub struct Network {
    genesis: Genesis,
    id: Hash,
    scheme: Scheme,
    partition_names: Vec<String>,
}

impl Genesis {
    /// Checks every key, and every card's signatures at a pairing each. Whoever is given a genesis does this once.
    pub fn check_cards(&self) -> Result<(), String> {
        let mut checked = BTreeSet::new();
        let cards = self.ledgers.iter().flat_map(|ledger| &ledger.set.validators).map(|v| &v.card);
        let authors = self.ledgers.iter().flat_map(|ledger| ledger.accounts.values().chain([&ledger.operator]));
        if let Some(weak) = authors.chain(cards.clone().map(|card| &card.identity)).find(|key| key.is_weak()) {
            return Err(format!("anybody can sign for the key {weak}"));
        }
        cards.filter(|card| checked.insert(crate::encode(card))).try_for_each(|card| card.check(Scheme::Bls))
    }

    fn check_shape(&self) -> Result<(), String> {
        if self.format != GENESIS_FORMAT {
            return Err(format!("the genesis has format {}, and this program reads {GENESIS_FORMAT}", self.format));
        }
        if !(1..=255).contains(&self.ledgers.len()) || !self.ledgers.is_sorted_by(|a, b| a.name < b.name) {
            return Err("a genesis lists 1 to 255 ledgers, sorted by name, each once".into());
        }
        for (ledger, id) in self.ledgers.iter().zip(0..=LedgerId::MAX) {
            let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-' || c == '_';
            if !(1..=32).contains(&ledger.name.len()) || !ledger.name.chars().all(plain) {
                return Err(format!("ledger name {:?} must be 1 to 32 of a-z, 0-9, - and _", ledger.name));
            }
            if ledger.set.id != (SetId { ledger: id, epoch: 0 }) || !self.partitions.contains(&vec![id]) {
                return Err(format!("{} needs a base chain and a set numbered 0", ledger.name));
            }
            ledger.set.check_shape().map_err(|problem| format!("{}: {problem}", ledger.name))?;
        }
        let well_formed = |ledgers: &Vec<LedgerId>| {
            (1..=LEDGERS_PER_PARTITION_MAX).contains(&ledgers.len())
                && ledgers.is_sorted_by(|a, b| a < b)
                && ledgers.iter().all(|&ledger| usize::from(ledger) < self.ledgers.len())
        };
        let distinct = self.partitions.iter().filter(|p| well_formed(p)).collect::<BTreeSet<_>>().len();
        if distinct != self.partitions.len() || distinct > usize::from(PartitionId::MAX) {
            return Err(format!("each partition is listed once, as 1 to {LEDGERS_PER_PARTITION_MAX} ledgers in order"));
        }
        Ok(())
    }
}

impl Network {
    pub fn new(genesis: Genesis) -> Result<Arc<Network>, String> {
        Network::with_scheme(genesis, Scheme::Bls)
    }

    pub fn with_scheme(genesis: Genesis, scheme: Scheme) -> Result<Arc<Network>, String> {
        genesis.check_shape()?;
        let name = |ledgers: &Vec<LedgerId>| {
            ledgers.iter().map(|&id| genesis.ledgers[usize::from(id)].name.as_str()).collect::<Vec<_>>().join("+")
        };
        let partition_names = genesis.partitions.iter().map(name).collect();
        Ok(Arc::new(Network { id: Hash::of("chimera/1/genesis", &genesis), genesis, scheme, partition_names }))
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn scheme(&self) -> Scheme {
        self.scheme
    }

    pub fn partitions(&self) -> std::ops::Range<PartitionId> {
        0..self.genesis.partitions.len() as PartitionId
    }

    /// Panics on an id that isn't from this network, like the other look-ups by id.
    pub fn ledger(&self, id: LedgerId) -> &Ledger {
        &self.genesis.ledgers[usize::from(id)]
    }

    pub fn ledgers_of(&self, partition: PartitionId) -> &[LedgerId] {
        &self.genesis.partitions[usize::from(partition)]
    }

    pub fn partition_name(&self, partition: PartitionId) -> &str {
        &self.partition_names[usize::from(partition)]
    }

    pub fn ledger_named(&self, name: &str) -> Option<LedgerId> {
        self.genesis.ledgers.iter().position(|ledger| ledger.name == name).map(|id| id as LedgerId)
    }

    pub fn partition_named(&self, name: &str) -> Option<PartitionId> {
        self.partition_names.iter().position(|known| known == name).map(|id| id as PartitionId)
    }

    /// The partition of exactly these ledgers, given in ascending order.
    pub fn partition_of(&self, ledgers: &[LedgerId]) -> Option<PartitionId> {
        self.genesis.partitions.iter().position(|known| known == ledgers).map(|id| id as PartitionId)
    }

    pub fn base_chain(&self, ledger: LedgerId) -> PartitionId {
        self.partition_of(&[ledger]).expect("every ledger has a base chain")
    }

    /// What a partition's first blocks name as their parent.
    pub fn origin(&self, partition: PartitionId) -> Hash {
        Hash::of("chimera/1/origin", &(self.id, partition))
    }

    pub fn round_trip_ms(&self, from: &str, to: &str) -> Option<u32> {
        self.genesis.round_trips_ms.get(from)?.get(to).copied()
    }
}
