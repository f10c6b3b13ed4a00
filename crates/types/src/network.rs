//! A network's ledgers and partitions: those of its genesis, and those that were added since.
//!
//! The list only grows, so an id keeps its meaning. Processes learn of an addition at different times, so executing a block
//! may rest only on what was known when its own partition began. Opened partitions are on no list: their ids describe them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis::{check_cards, is_partition};
use crate::{
    Genesis, Hash, LEDGERS_MAX, LEDGERS_PER_PARTITION_MAX, LISTED_MAX, Ledger, LedgerId, Listed, Members, PartitionId,
    Scheme, ValidatorSet,
};

/// One more partition: the base chain of a new ledger, or a partition that ledgers of the network share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addition {
    /// The hash of the addition before, or of the genesis.
    pub previous: Hash,
    pub partition: PartitionId,
    /// Ascending.
    pub ledgers: Vec<LedgerId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newcomer: Option<Ledger>,
    /// The present validators of every ledger but the newcomer, by id. The partition starts with these.
    pub sets: Vec<Arc<ValidatorSet>>,
}

impl Addition {
    pub fn hash(&self) -> Hash {
        Hash::of("chimera/2/addition", self)
    }

    /// Checks the newcomer's keys and cards, at a pairing each.
    pub fn check_cards(&self, scheme: Scheme) -> Result<(), String> {
        check_cards(self.newcomer.as_slice(), scheme)
    }
}

/// A genesis and its additions, whose shapes were checked.
#[derive(Debug, Clone)]
pub struct Network {
    genesis: Genesis,
    id: Hash,
    scheme: Scheme,
    additions: Vec<Arc<Addition>>,
    ledgers: Vec<Ledger>,
    ledgers_by_name: BTreeMap<String, LedgerId>,
    /// The listed ones, with their names.
    partitions: Vec<(Members, String)>,
    by_members: BTreeMap<Members, PartitionId>,
}

impl Network {
    pub fn new(genesis: Genesis) -> Result<Arc<Network>, String> {
        Network::with_scheme(genesis, Scheme::Bls)
    }

    pub fn with_scheme(genesis: Genesis, scheme: Scheme) -> Result<Arc<Network>, String> {
        genesis.check_shape()?;
        let mut network = Network {
            id: Hash::of("chimera/1/genesis", &genesis),
            genesis: genesis.clone(),
            scheme,
            additions: Vec::new(),
            ledgers: Vec::new(),
            ledgers_by_name: BTreeMap::new(),
            partitions: Vec::new(),
            by_members: BTreeMap::new(),
        };
        genesis.ledgers.iter().for_each(|ledger| network.push_ledger(ledger));
        genesis.partitions.iter().for_each(|ledgers| network.push_partition(ledgers));
        Ok(Arc::new(network))
    }

    /// The next addition: a partition of `ledgers`, or else the base chain of a `newcomer`.
    pub fn propose(
        &self,
        mut ledgers: Vec<LedgerId>,
        newcomer: Option<Ledger>,
        sets: Vec<Arc<ValidatorSet>>,
    ) -> Addition {
        ledgers.extend(newcomer.as_ref().map(|newcomer| newcomer.set.id.ledger));
        ledgers.sort_unstable();
        Addition { previous: self.head(), partition: self.partitions().end, ledgers, newcomer, sets }
    }

    /// The network with one more partition. Whether the ledgers have approved it is for the caller to check.
    pub fn with(&self, addition: Arc<Addition>) -> Result<Arc<Network>, String> {
        let Addition { previous, partition, ledgers, newcomer, sets } = &*addition;
        if (*previous, *partition) != (self.head(), self.partitions().end)
            || *partition == PartitionId::listed(LISTED_MAX)
        {
            return Err("the addition does not follow the network's last one".into());
        }
        if !sets.iter().map(|set| usize::from(set.id.ledger)).eq(0..self.ledgers.len()) {
            return Err("an addition lists the validators of every ledger".into());
        }
        sets.iter().try_for_each(|set| set.check_shape())?;
        let mut next = self.clone();
        if let Some(newcomer) = newcomer {
            if self.ledger_named(&newcomer.name).is_some() {
                return Err(format!("the network has a ledger {} already", newcomer.name));
            }
            let id = self.ledgers.len() as LedgerId;
            if self.ledgers.len() == LEDGERS_MAX || *ledgers != [id] {
                return Err(format!("a new ledger comes with its base chain, and there are at most {LEDGERS_MAX}"));
            }
            newcomer.check_shape(id)?;
            next.push_ledger(newcomer);
        }
        if !is_partition(ledgers, next.ledgers.len()) {
            return Err(format!(
                "a partition has 1 to {LEDGERS_PER_PARTITION_MAX} of the network's ledgers, each once"
            ));
        }
        let name = name_of(ledgers, &next.ledgers);
        if self.partition_of(ledgers).is_some() {
            return Err(format!("the network has a partition {name} already"));
        }
        next.push_partition(ledgers);
        next.additions.push(addition);
        Ok(Arc::new(next))
    }

    fn push_ledger(&mut self, ledger: &Ledger) {
        self.ledgers_by_name.insert(ledger.name.clone(), self.ledgers.len() as LedgerId);
        self.ledgers.push(ledger.clone());
    }

    fn push_partition(&mut self, ledgers: &[LedgerId]) {
        let members = Members::new(ledgers).expect("its shape was checked");
        self.by_members.insert(members, self.partitions().end);
        self.partitions.push((members, name_of(ledgers, &self.ledgers)));
    }

    /// Without what was added after this partition, or after an opened one's newest ledger, so that all of its replicas
    /// have the same.
    pub fn as_of(self: &Arc<Network>, partition: PartitionId) -> Arc<Network> {
        let last = partition.members().map_or(partition, |members| self.base_chain(members[members.len() - 1]));
        let count = self.genesis.partitions.len().max(last.index() + 1);
        if count >= self.partitions.len() {
            return self.clone();
        }
        let mut earlier = Network::clone(self);
        let later = earlier.additions.split_off(count - self.genesis.partitions.len());
        earlier.ledgers.truncate(self.ledgers.len() - later.iter().filter(|added| added.newcomer.is_some()).count());
        earlier.partitions.truncate(count);
        earlier.by_members.retain(|_, listed| listed.index() < count);
        earlier.ledgers_by_name.retain(|_, ledger| usize::from(*ledger) < earlier.ledgers.len());
        Arc::new(earlier)
    }

    /// The hash of the last addition, or else of the genesis.
    pub fn head(&self) -> Hash {
        self.additions.last().map_or(self.id, |addition| addition.hash())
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

    /// The listed partitions. Only base chains know which others have opened.
    pub fn partitions(&self) -> Listed {
        Listed { start: PartitionId::MIN, end: PartitionId::listed(self.partitions.len() as u16) }
    }

    /// If so, no partition can open by itself.
    pub fn lists_every_combination(&self) -> bool {
        1usize.checked_shl(self.ledgers.len() as u32) == Some(self.partitions.len() + 1)
    }

    /// Whether the partition is listed, or could be opened by ledgers of this network.
    pub fn knows(&self, partition: PartitionId) -> bool {
        match partition.members() {
            Some(members) => self.combination(&members).is_some_and(PartitionId::is_opened),
            None => self.partitions().contains(&partition),
        }
    }

    /// By id.
    pub fn ledgers(&self) -> &[Ledger] {
        &self.ledgers
    }

    /// The listed partitions that have this ledger.
    pub fn partitions_of(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.partitions().filter(move |&partition| self.ledgers_of(partition).contains(&ledger))
    }

    /// Whether a partition can have this ledger, as far as its id and the genesis tell. Every process gives the same answer.
    pub fn may_have(&self, partition: PartitionId, ledger: LedgerId) -> bool {
        match partition.members() {
            Some(members) => members.contains(&ledger),
            None => self.genesis.partitions.get(partition.index()).is_none_or(|ledgers| ledgers.contains(&ledger)),
        }
    }

    /// Oldest first.
    pub fn additions(&self) -> &[Arc<Addition>] {
        &self.additions
    }

    /// The addition that brought in a partition, unless the genesis did.
    pub fn addition_of(&self, partition: PartitionId) -> Option<&Arc<Addition>> {
        self.additions.get(usize::from(partition.number()?).checked_sub(self.genesis.partitions.len())?)
    }

    /// The set that one of a partition's ledgers begins it with.
    pub fn first_set(&self, partition: PartitionId, ledger: LedgerId) -> &Arc<ValidatorSet> {
        let listed = self.addition_of(partition).and_then(|addition| addition.sets.get(usize::from(ledger)));
        listed.unwrap_or(&self.ledger(ledger).set)
    }

    /// The same, but in an opened partition only the ledger's opening can tell.
    pub fn set_at_origin(&self, partition: PartitionId, ledger: LedgerId) -> &Arc<ValidatorSet> {
        if partition.is_opened() { ValidatorSet::unknown(ledger) } else { self.first_set(partition, ledger) }
    }

    /// A ledger's set at the last addition, or else its first.
    pub fn newest_set(&self, ledger: LedgerId) -> &Arc<ValidatorSet> {
        self.first_set(self.partitions().next_back().expect("there is a base chain"), ledger)
    }

    /// Panics on an id that isn't from this network, like the other look-ups by id.
    pub fn ledger(&self, id: LedgerId) -> &Ledger {
        &self.ledgers[usize::from(id)]
    }

    pub fn ledgers_of(&self, partition: PartitionId) -> Members {
        partition.members().unwrap_or_else(|| self.partitions[partition.index()].0)
    }

    /// A chain can name a partition of which this process has yet to learn. All serials have the same name.
    pub fn partition_name(&self, partition: PartitionId) -> Cow<'_, str> {
        let name = match partition.members() {
            Some(members) => {
                is_partition(&members, self.ledgers.len()).then(|| name_of(&members, &self.ledgers).into())
            }
            None => self.partitions.get(partition.index()).map(|(_, name)| name.into()),
        };
        name.unwrap_or(Cow::Borrowed("(unknown)"))
    }

    pub fn ledger_named(&self, name: &str) -> Option<LedgerId> {
        self.ledgers_by_name.get(name).copied()
    }

    /// The listed partition of this name.
    pub fn partition_named(&self, name: &str) -> Option<PartitionId> {
        self.combination_named(name).filter(|partition| !partition.is_opened())
    }

    /// The listed partition of exactly these ledgers, given in ascending order.
    pub fn partition_of(&self, ledgers: &[LedgerId]) -> Option<PartitionId> {
        self.by_members.get(&Members::new(ledgers)?).copied()
    }

    /// The listed partition of these ledgers, or else the first that they would open.
    pub fn combination(&self, ledgers: &[LedgerId]) -> Option<PartitionId> {
        let opened = || PartitionId::opened(ledgers, 0).filter(|_| is_partition(ledgers, self.ledgers.len()));
        self.partition_of(ledgers).or_else(opened)
    }

    /// The [`Network::combination`] of the ledgers in a partition's name.
    pub fn combination_named(&self, name: &str) -> Option<PartitionId> {
        let (mut ledgers, mut count) = ([0; LEDGERS_PER_PARTITION_MAX], 0);
        for part in name.split('+') {
            *ledgers.get_mut(count)? = self.ledger_named(part)?;
            count += 1;
        }
        ledgers[..count].sort_unstable();
        self.combination(&ledgers[..count]).filter(|_| name.split('+').is_sorted())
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

/// The names of its ledgers, in alphabetical order.
fn name_of(partition: &[LedgerId], ledgers: &[Ledger]) -> String {
    let mut names: Vec<_> = partition.iter().map(|&id| ledgers[usize::from(id)].name.as_str()).collect();
    names.sort_unstable();
    names.join("+")
}
