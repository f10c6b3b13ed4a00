//! A network's ledgers and partitions, as far as one process knows them: those of its genesis, the additions that releases
//! up to 0.3.0 made, and the ledgers whose [charters](crate::Charter) it has.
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
    CHARTERED_FROM, Charter, Genesis, Hash, LEDGERS_MAX, LEDGERS_PER_PARTITION_MAX, Ledger, LedgerId, Listed, Members,
    PartitionId, Scheme, Source, ValidatorSet,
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

#[derive(Debug, Clone)]
struct Chartered {
    charter: Arc<Charter>,
    id: Hash,
    source: Source,
}

/// A genesis, its additions and some charters, whose shapes were checked.
#[derive(Debug, Clone)]
pub struct Network {
    genesis: Arc<Genesis>,
    id: Hash,
    scheme: Scheme,
    additions: Vec<Arc<Addition>>,
    charters: BTreeMap<LedgerId, Chartered>,
    /// Their numbers.
    chartered: Arc<[LedgerId]>,
    /// The names of installed ledgers that lost their name or number to one that was known before.
    passed_over: Vec<String>,
    /// Ascending. The chartered ones come last, and may leave gaps.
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
            genesis: genesis.clone().into(),
            scheme,
            additions: Vec::new(),
            charters: BTreeMap::new(),
            chartered: Arc::default(),
            passed_over: Vec::new(),
            ledgers: Vec::new(),
            ledgers_by_name: BTreeMap::new(),
            partitions: Vec::new(),
            by_members: BTreeMap::new(),
        };
        genesis.ledgers.iter().for_each(|ledger| network.push_ledger(ledger));
        genesis.partitions.iter().for_each(|ledgers| network.push_partition(ledgers));
        Ok(Arc::new(network))
    }

    /// The next addition, as 0.3.0 made it: a partition of `ledgers`, or else the base chain of a `newcomer`.
    #[cfg(feature = "testing")]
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
            || *partition == PartitionId::listed(CHARTERED_FROM)
        {
            return Err("the addition does not follow the network's last one".into());
        }
        let count = self.listed_ledgers().len();
        if !sets.iter().map(|set| usize::from(set.id.ledger)).eq(0..count) {
            return Err("an addition lists the validators of every ledger".into());
        }
        sets.iter().try_for_each(|set| set.check_shape())?;
        let mut next = self.clone();
        if let Some(newcomer) = newcomer {
            let id = count as LedgerId;
            if count == LEDGERS_MAX || *ledgers != [id] {
                return Err(format!("a new ledger comes with its base chain, and there are at most {LEDGERS_MAX}"));
            }
            newcomer.check_shape(id)?;
            self.check_free(newcomer)?;
            next.push_ledger(newcomer);
        }
        if !is_partition(ledgers, next.listed_ledgers().len()) {
            return Err(format!(
                "a partition has 1 to {LEDGERS_PER_PARTITION_MAX} of the network's ledgers, each once"
            ));
        }
        let name = next.name_of(ledgers);
        if self.partition_of(ledgers).is_some() {
            return Err(format!("the network has a partition {name} already"));
        }
        next.push_partition(ledgers);
        next.additions.push(addition);
        Ok(Arc::new(next))
    }

    /// The network with a chartered ledger. Its cards are for the caller to check.
    pub fn with_charter(self: &Arc<Network>, charter: &Arc<Charter>, source: Source) -> Result<Arc<Network>, String> {
        let (number, name) = (charter.number(), &charter.ledger.name);
        let known = self.charters.get(&number).filter(|known| known.charter == *charter);
        if known.is_some_and(|known| known.source >= source) {
            return Ok(self.clone());
        }
        let mut next = Network::clone(self);
        if known.is_none() {
            charter.check_shape()?;
            if charter.network != self.id {
                return Err(format!("the charter of {name} is for another network, {}", charter.network));
            }
            self.check_free(&charter.ledger)?;
            next.push_ledger(&charter.ledger);
        }
        next.charters.insert(number, Chartered { charter: charter.clone(), id: charter.id(), source });
        next.chartered = next.charters.keys().copied().collect();
        Ok(Arc::new(next))
    }

    /// The network with charters that the user has given. The cards of those that are new are checked.
    pub fn accept(self: &Arc<Network>, charters: &[Arc<Charter>]) -> Result<Arc<Network>, String> {
        charters.iter().try_fold(self.clone(), |network, charter| {
            let grown = network.with_charter(charter, Source::User)?;
            if network.charter_id(charter.number()).is_none() {
                charter.check_cards(self.scheme).map_err(|problem| format!("{}: {problem}", charter.ledger.name))?;
            }
            Ok(grown)
        })
    }

    pub fn passing_over(self: &Arc<Network>, name: &String) -> Arc<Network> {
        let mut next = self.clone();
        if !self.passed_over.contains(name) {
            Arc::make_mut(&mut next).passed_over.push(name.clone());
        }
        next
    }

    /// The installed ledgers in which the process takes no part. Its config may still name them.
    pub fn passed_over(&self) -> &[String] {
        &self.passed_over
    }

    pub fn without_charters(self: &Arc<Network>) -> Arc<Network> {
        self.as_of(PartitionId::listed(self.partitions.len() as u16 - 1))
    }

    fn check_free(&self, Ledger { name, set, .. }: &Ledger) -> Result<(), String> {
        match self.find_ledger(set.id.ledger) {
            _ if self.ledger_named(name).is_some() => Err(format!("the network has a ledger {name} already")),
            Some(other) => Err(format!("{name} has the number {}, which {} has here", set.id.ledger, other.name)),
            None => Ok(()),
        }
    }

    fn push_ledger(&mut self, ledger: &Ledger) {
        self.ledgers_by_name.insert(ledger.name.clone(), ledger.set.id.ledger);
        self.ledgers.insert(self.ledgers.partition_point(|other| other.set.id < ledger.set.id), ledger.clone());
    }

    fn push_partition(&mut self, ledgers: &[LedgerId]) {
        let members = Members::new(ledgers).expect("its shape was checked");
        self.by_members.insert(members, self.partitions().end);
        self.partitions.push((members, self.name_of(ledgers)));
    }

    /// Without what was added after this partition, or after an opened one's newest ledger, and without others' charters,
    /// so that all of its replicas have the same.
    pub fn as_of(self: &Arc<Network>, partition: PartitionId) -> Arc<Network> {
        let members = self.ledgers_of(partition);
        let sources = members.iter().map(|&ledger| self.base_chain(ledger)).chain([partition]);
        let last = sources.filter_map(PartitionId::number).filter(|&number| number < CHARTERED_FROM).max();
        let count = self.genesis.partitions.len().max(last.map_or(0, |last| usize::from(last) + 1));
        if count >= self.partitions.len() && self.chartered.iter().all(|ledger| members.contains(ledger)) {
            return self.clone();
        }
        let mut earlier = Network::clone(self);
        earlier.additions.truncate(count - self.genesis.partitions.len());
        let listed = self.genesis.ledgers.len() + earlier.additions.iter().flat_map(|added| &added.newcomer).count();
        let stays = |ledger: LedgerId| usize::from(ledger) < listed || members.contains(&ledger);
        earlier.charters.retain(|&ledger, _| stays(ledger));
        earlier.chartered = earlier.charters.keys().copied().collect();
        earlier.ledgers.retain(|ledger| stays(ledger.set.id.ledger));
        earlier.ledgers_by_name.retain(|_, ledger| stays(*ledger));
        earlier.partitions.truncate(count);
        earlier.by_members.retain(|_, listed| listed.index() < count);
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
        let (end, chartered) = (PartitionId::listed(self.partitions.len() as u16), self.chartered.clone());
        Listed { start: PartitionId::MIN, end, rest: 0..chartered.len(), chartered }
    }

    /// If so, no partition can open by itself.
    pub fn lists_every_combination(&self) -> bool {
        1usize.checked_shl(self.ledgers.len() as u32) == Some(self.partitions().len() + 1)
    }

    /// Whether the partition is listed, or could be opened by ledgers of this network.
    pub fn knows(&self, partition: PartitionId) -> bool {
        match partition.members() {
            Some(members) => self.combination(&members).is_some_and(PartitionId::is_opened),
            None if let Some(ledger) = partition.chartered_ledger() => self.charters.contains_key(&ledger),
            None => partition.index() < self.partitions.len(),
        }
    }

    /// In the order of their ids, which need not be their places here.
    pub fn ledgers(&self) -> &[Ledger] {
        &self.ledgers
    }

    /// Those of the genesis and its additions, by id.
    pub fn listed_ledgers(&self) -> &[Ledger] {
        &self.ledgers[..self.ledgers.len() - self.charters.len()]
    }

    pub fn ledger_ids(&self) -> impl Iterator<Item = LedgerId> + Clone {
        self.ledgers.iter().map(|ledger| ledger.set.id.ledger)
    }

    pub fn find_ledger(&self, id: LedgerId) -> Option<&Ledger> {
        self.listed_ledgers().get(usize::from(id)).or_else(|| Some(&self.charters.get(&id)?.charter.ledger))
    }

    /// In the order of their numbers.
    pub fn charters(&self) -> impl Iterator<Item = (&Arc<Charter>, Source)> {
        self.charters.values().map(|known| (&known.charter, known.source))
    }

    pub fn charter_id(&self, ledger: LedgerId) -> Option<Hash> {
        self.charters.get(&ledger).map(|known| known.id)
    }

    /// Whether the process knows a ledger only because one of its own allows it.
    pub fn is_only_a_partner(&self, ledger: LedgerId) -> bool {
        self.charters.get(&ledger).is_some_and(|known| known.source == Source::Consent)
    }

    /// The network's name in all that is signed for a partition. It covers the charters of the partition's ledgers, whose
    /// numbers mean other ledgers elsewhere.
    pub fn domain(&self, partition: PartitionId) -> Hash {
        self.domain_with(partition, |ledger| self.charter_id(ledger))
    }

    /// The same with another's charters, such as a base chain's.
    pub fn domain_with(&self, partition: PartitionId, charter_id: impl Fn(LedgerId) -> Option<Hash>) -> Hash {
        let members = partition.members().or_else(|| Members::new(&[partition.chartered_ledger()?]));
        let charters = members.into_iter().flatten().filter_map(|&ledger| charter_id(ledger));
        charters.fold(self.id, |domain, charter| Hash::of("chimera/4/domain", &(domain, charter)))
    }

    /// Any other partition may be waiting for other parties.
    pub fn began_with(&self, partition: PartitionId) -> bool {
        partition.number().is_some_and(|number| usize::from(number) < self.genesis.partitions.len())
    }

    /// The listed partitions that have this ledger.
    pub fn partitions_of(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.partitions().filter(move |&partition| self.ledgers_of(partition).contains(&ledger))
    }

    /// Whether a partition can have this ledger, as far as its id and the genesis tell. Every process gives the same answer.
    pub fn may_have(&self, partition: PartitionId, ledger: LedgerId) -> bool {
        match partition.members() {
            Some(members) => members.contains(&ledger),
            None if let Some(own) = partition.chartered_ledger() => own == ledger,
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
        self.first_set(PartitionId::listed(self.partitions.len() as u16 - 1), ledger)
    }

    /// Panics on an id that isn't from this network, like the other look-ups by id.
    pub fn ledger(&self, id: LedgerId) -> &Ledger {
        self.find_ledger(id).expect("the ledger is of this network")
    }

    pub fn ledgers_of(&self, partition: PartitionId) -> Members {
        let chartered = || Members::new(&[partition.chartered_ledger()?]);
        partition.members().or_else(chartered).unwrap_or_else(|| self.partitions[partition.index()].0)
    }

    /// A chain can name a partition of which this process has yet to learn. All serials have the same name.
    pub fn partition_name(&self, partition: PartitionId) -> Cow<'_, str> {
        let name = match partition.members() {
            Some(members) => self.has_all(&members).then(|| self.name_of(&members).into()),
            None if let Some(ledger) = partition.chartered_ledger() => {
                self.charters.get(&ledger).map(|known| Cow::from(&known.charter.ledger.name))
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
        match *ledgers {
            [ledger] if self.charters.contains_key(&ledger) => Some(PartitionId::chartered(ledger)),
            _ => self.by_members.get(&Members::new(ledgers)?).copied(),
        }
    }

    /// The listed partition of these ledgers, or else the first that they would open.
    pub fn combination(&self, ledgers: &[LedgerId]) -> Option<PartitionId> {
        let opened = || PartitionId::opened(ledgers, 0).filter(|_| self.has_all(ledgers));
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
        Hash::of("chimera/1/origin", &(self.domain(partition), partition))
    }

    pub fn round_trip_ms(&self, from: &str, to: &str) -> Option<u32> {
        self.genesis.round_trips_ms.get(from)?.get(to).copied()
    }

    fn has_all(&self, ledgers: &[LedgerId]) -> bool {
        ledgers.iter().all(|&ledger| self.find_ledger(ledger).is_some())
    }

    /// The names of these ledgers, in alphabetical order.
    fn name_of(&self, ledgers: &[LedgerId]) -> String {
        let mut names: Vec<_> = ledgers.iter().map(|&id| self.ledger(id).name.as_str()).collect();
        names.sort_unstable();
        names.join("+")
    }
}
