//! Keeps its own account of who may do what on each ledger. `deeds` judges every outcome by the rules then in force.
//!
//! A base chain decides the rules, and each other partition hears of them some blocks later. Only replicas show when,
//! so outcomes are noted as they come and judged at the end.

mod deeds;

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::{Author, Leaf, Operation, PoolRules, Sent, Units};
use chimera_types::{Draft, Epoch, Height, Identity, LedgerId, Network, PartitionId, SetId};

use crate::books::Unit;
use crate::cast::{ACCOUNTS, KEYS};
use crate::counting::{Count, Counts, take_count};
use crate::keeping::Kept;
use crate::parting::Underway;
use crate::workload::{POOLS, RULED, pool_named};
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

#[derive(Debug, Clone, Default)]
struct Account {
    identities: Vec<Identity>,
    /// Those that it had until it was removed.
    last_keys: Vec<Identity>,
    max_units: Option<u32>,
    suspended: bool,
}

/// One ledger's rules after some operation.
#[derive(Debug, Clone)]
struct Version {
    operators: Vec<Identity>,
    accounts: BTreeMap<String, Account>,
    /// When the base chain retired each pool.
    retired_ms: BTreeMap<usize, u64>,
    /// Of the one pool that has any.
    closed: Units,
    sale: PoolRules,
    /// Which of the others are shared.
    shared: BTreeSet<usize>,
    counts: Counts,
    /// The partners that it has left.
    left: BTreeSet<String>,
    /// The transfers that brought this version to the other partitions.
    sent: Vec<Sent>,
}

impl Version {
    fn admits(&self, author: &Author, signer: &Identity) -> bool {
        match author {
            Author::Operator(_) => self.operators.contains(signer),
            Author::Account(_) => self.account(author).is_some_and(|account| account.identities.contains(signer)),
        }
    }

    fn has_removed(&self, author: &Author, signer: &Identity) -> bool {
        self.account(author).is_some_and(|account| account.identities.is_empty() && account.last_keys.contains(signer))
    }

    fn has_no_keys_for(&self, author: &Author) -> bool {
        self.account(author).is_some_and(|account| account.identities.is_empty())
    }

    fn account(&self, author: &Author) -> Option<&Account> {
        if let Author::Account(name) = author { self.accounts.get(name) } else { None }
    }

    fn shares(&self, pool: usize, unit: u16) -> bool {
        self.has_rule_shared(pool) && (POOLS[pool] != RULED || self.closed.iter().all(|closed| closed != unit))
    }

    fn has_rule_shared(&self, pool: usize) -> bool {
        if POOLS[pool] == RULED { self.sale.shared } else { self.shared.contains(&pool) }
    }

    fn has_left(&self, partition: PartitionId, network: &Network) -> bool {
        network.ledgers_of(partition).iter().any(|&member| self.left.contains(&network.ledger(member).name))
    }

    fn suspends(&self, author: &Author) -> bool {
        self.account(author).is_some_and(|account| account.suspended)
    }

    fn caps_below(&self, author: &Author, units: usize) -> bool {
        self.account(author).and_then(|account| account.max_units).is_some_and(|max| (max as usize) < units)
    }
}

/// An outcome that awaits its judgement.
pub struct Deed {
    pub leaf: Leaf,
    /// Only for the first of a batch, which is authorized as a whole.
    pub signer: Option<Identity>,
    pub partition: PartitionId,
    pub height: Height,
    pub sets: Vec<SetId>,
    /// It only repeats its key's outcome.
    pub repeat: bool,
    pub underway: Underway,
    /// For each ledger on which a bundle wants more than it gives back, the least and the most that its account would
    /// then hold. They differ by the bookings that are on retired pools.
    pub would_hold: BTreeMap<LedgerId, (usize, usize)>,
    /// The units of the live booking that it would confirm.
    pub confirms: Vec<Unit>,
    /// See [`World::extended_by`].
    pub extends: Vec<Unit>,
    pub kept: Kept,
    /// See [`World::sales_given_up_by`].
    pub gives_up: Vec<(LedgerId, String)>,
}

/// The partition and height from which units or quota of the ruled pool were sent, and the number of deeds by then.
type Shipment = (PartitionId, Height, usize);

#[derive(Default)]
pub struct Rules {
    /// For each ledger, oldest first.
    versions: Vec<Vec<Version>>,
    /// The `min_margin` and `require_overlap` from each set on.
    policies: BTreeMap<SetId, (u32, bool)>,
    /// How many transfers a side had received from its base chain, at some of its decided heights.
    arrivals: BTreeMap<(PartitionId, LedgerId, Height), u64>,
    /// Each with the number of versions that every ledger had by then.
    deeds: Vec<(Deed, Vec<usize>)>,
    /// By ledger and booking, of the sales that have been judged: whether it may have had no deadline, and whether it may have had one.
    deadlines: BTreeMap<(LedgerId, String), [bool; 2]>,
    /// By the side that they were sent to.
    shipments: BTreeMap<(PartitionId, LedgerId), Vec<Shipment>>,
}

impl Rules {
    pub fn new(network: &Network) -> Rules {
        let mut rules = Rules::default();
        rules.add_ledgers(network);
        rules
    }

    /// Takes in the ledgers that are new.
    pub fn add_ledgers(&mut self, network: &Network) {
        let ledgers = &network.ledgers()[self.versions.len()..];
        let account = |identity| Account { identities: vec![identity], ..Account::default() };
        let first = |ledger: &chimera_types::Ledger| Version {
            operators: vec![ledger.operator],
            accounts: ledger.accounts.iter().map(|(name, identity)| (name.clone(), account(*identity))).collect(),
            retired_ms: BTreeMap::new(),
            closed: Units::default(),
            sale: PoolRules::default(),
            shared: BTreeSet::new(),
            counts: Counts::default(),
            left: BTreeSet::new(),
            sent: Vec::new(),
        };
        self.versions.extend(ledgers.iter().map(|ledger| vec![first(ledger)]));
        self.policies.extend(ledgers.iter().map(|l| (l.set.id, (l.set.min_margin, l.set.require_overlap))));
    }

    fn latest(&self, ledger: LedgerId) -> &Version {
        self.versions[usize::from(ledger)].last().expect("the genesis has rules")
    }

    pub fn admits(&self, ledger: LedgerId, author: &Author, signer: &Identity) -> bool {
        self.latest(ledger).admits(author, signer)
    }

    pub fn demands_offers(&self, ledger: LedgerId) -> bool {
        self.latest(ledger).sale.offer_keys.is_some()
    }

    pub fn retired_ms(&self, ledger: LedgerId, pool: usize) -> Option<u64> {
        self.latest(ledger).retired_ms.get(&pool).copied()
    }

    pub fn has_rule_shared(&self, ledger: LedgerId, pool: usize) -> bool {
        self.latest(ledger).has_rule_shared(pool)
    }

    pub fn counts(&self, ledger: LedgerId) -> Counts {
        self.latest(ledger).counts
    }

    /// All that a pool has had from the oldest that a block may have met.
    pub fn counts_since(&self, draft: &Draft, ledger: LedgerId, pool: usize) -> impl Iterator<Item = Count> {
        self.since(draft.partition, ledger, draft.height).iter().map(move |rules| rules.counts[pool])
    }

    pub fn policy(&self, set: SetId) -> (u32, bool) {
        *self.policies.range(..=set).next_back().expect("the genesis has a policy").1
    }

    pub fn note(&mut self, deed: Deed) {
        self.deeds.push((deed, self.versions.iter().map(Vec::len).collect()));
    }

    pub fn note_shipment(&mut self, ledger: LedgerId, source: &Draft, to: PartitionId) {
        self.shipments.entry((to, ledger)).or_default().push((source.partition, source.height, self.deeds.len()));
    }

    /// Takes in an operator's operation that succeeded. Returns its path, if it changes the rules.
    pub fn change(&mut self, ledger: LedgerId, operation: &Operation, leaf: &Leaf, time_ms: u64) -> Option<Path> {
        let (mut next, sent) = (self.latest(ledger).clone(), leaf.verdict.sent());
        // A change to a private pool is sent nowhere, and so counts wherever the one before it does.
        next.sent.retain(|earlier| sent.iter().all(|now| now.to != earlier.to));
        next.sent.extend(sent);
        let path = match operation {
            Operation::AdmitAccount(admit) => {
                let account = next.accounts.entry(admit.account.clone()).or_default();
                let before = std::mem::replace(&mut account.identities, admit.identities.clone());
                if !before.is_empty() {
                    account.last_keys = before;
                }
                Path::AccountAdmitted
            }
            Operation::LimitAccount(limit) => {
                next.accounts.get_mut(&limit.account)?.max_units = limit.max_units;
                Path::AccountLimited
            }
            Operation::SuspendAccount(suspend) => {
                next.accounts.get_mut(&suspend.account)?.suspended = suspend.suspended;
                Path::AccountSuspended
            }
            Operation::LeavePartner(leave) => {
                next.left.insert(leave.partner.clone());
                Path::ConsentChanged
            }
            Operation::AllowPartners(allow) => {
                next.left.retain(|partner| !allow.partners.contains(partner));
                Path::ConsentChanged
            }
            Operation::RotateOperator(rotate) => {
                next.operators = rotate.identities.clone();
                Path::OperatorRotated
            }
            Operation::Retire(retire) => {
                retire.pools.iter().for_each(|name| _ = next.retired_ms.entry(pool_named(name)).or_insert(time_ms));
                Path::Retired
            }
            Operation::Close(close) | Operation::Reopen(close) => {
                let units = close.units.as_ref()?.parse().ok()?;
                next.closed = match operation {
                    Operation::Close(_) => next.closed.iter().chain(units.iter()).collect(),
                    _ => next.closed.without(&units),
                };
                Path::Closed
            }
            // The workload never lifts that rule.
            Operation::SetRules(set) if set.pools != [RULED] => {
                next.shared.insert(pool_named(&set.pools[0]));
                Path::PoolRulesSet
            }
            Operation::SetCapacity(set) => {
                take_count(&mut next.counts, set);
                Path::PoolRulesSet
            }
            Operation::SetRules(set) => {
                next.sale = set.rules.values.clone();
                Path::PoolRulesSet
            }
            Operation::SetValidators(change) => {
                let epoch = leaf.verdict.business.as_ref()?.epoch?;
                let (margin, required) = self.policy(SetId { ledger, epoch: Epoch::MAX });
                let policy = (change.min_margin.unwrap_or(margin), change.require_overlap.unwrap_or(required));
                self.policies.insert(SetId { ledger, epoch }, policy);
                return (policy != (margin, required)).then_some(Path::PolicyChanged);
            }
            _ => return None,
        };
        self.versions[usize::from(ledger)].push(next);
        Some(path)
    }

    /// The versions from the oldest that a side may have had in the block at `height` to the newest.
    fn since(&self, partition: PartitionId, ledger: LedgerId, height: Height) -> &[Version] {
        let versions = &self.versions[usize::from(ledger)];
        let oldest = &self.candidates(partition, ledger, height)[0];
        &versions[versions.iter().position(|version| std::ptr::eq(version, oldest)).unwrap_or(0)..]
    }

    pub fn version_count(&self, ledger: LedgerId) -> usize {
        self.versions[usize::from(ledger)].len()
    }

    /// The ledger had `known` versions before the block, which on a base chain may itself make more.
    pub fn may_be_shared(&self, draft: &Draft, known: usize, (ledger, pool, unit): Unit) -> bool {
        let versions = &self.versions[usize::from(ledger)];
        let oldest = (known - 1).min(versions.len() - self.since(draft.partition, ledger, draft.height).len());
        versions[oldest..].iter().any(|rules| rules.shares(pool, unit))
    }

    pub fn may_be_closed(&self, draft: &Draft, (ledger, pool, unit): Unit) -> bool {
        let mut versions = self.since(draft.partition, ledger, draft.height).iter();
        POOLS[pool] == RULED && versions.any(|rules| rules.closed.iter().any(|closed| closed == unit))
    }

    /// Whether the ledger's side may have left in a block.
    pub fn may_have_left(&self, draft: &Draft, ledger: LedgerId, network: &Network) -> bool {
        self.since(draft.partition, ledger, draft.height).iter().any(|rules| rules.has_left(draft.partition, network))
    }

    /// Whether the ledger has left a partition in any version from the last that was `known`.
    pub fn has_left_since(&self, known: usize, ledger: LedgerId, partition: PartitionId, network: &Network) -> bool {
        self.versions[usize::from(ledger)][known - 1..].iter().any(|rules| rules.has_left(partition, network))
    }

    /// Whether a pull could take the unit, once every partition has the latest rules.
    pub fn is_shared(&self, (ledger, pool, unit): Unit) -> bool {
        self.latest(ledger).shares(pool, unit) && self.retired_ms(ledger, pool).is_none()
    }

    /// The highest cap that any partition may have had since a side's block at `height`, unless one may have had none.
    pub fn loosest_cap(&self, partition: PartitionId, ledger: LedgerId, height: Height) -> Option<u32> {
        self.since(partition, ledger, height)
            .iter()
            .try_fold(0, |most, rules| Some(rules.sale.max_per_account?.max(most)))
    }

    /// The lowest cap that the ledger has ever had.
    pub fn tightest_cap(&self, ledger: LedgerId) -> Option<u32> {
        self.versions[usize::from(ledger)].iter().filter_map(|rules| rules.sale.max_per_account).min()
    }

    fn arrived_before(&self, partition: PartitionId, ledger: LedgerId, height: Height) -> u64 {
        let mut earlier = self.arrivals.range((partition, ledger, 0)..(partition, ledger, height));
        earlier.next_back().map_or(0, |(_, count)| *count)
    }

    /// The versions that a side may have had at some point in the block at `height`. Mostly that is one.
    fn candidates(&self, partition: PartitionId, ledger: LedgerId, height: Height) -> &[Version] {
        let at = |height| (partition, ledger, height);
        let before = self.arrived_before(partition, ledger, height);
        let after = self.arrivals.range(at(height)..=at(Height::MAX)).next().map_or(u64::MAX, |(_, count)| *count);
        let versions = &self.versions[usize::from(ledger)];
        let has_come = |version: &Version, count| version.sent.iter().all(|s| s.to != partition || s.count <= count);
        let [first, last] = [before, after].map(|count| versions.partition_point(|v| has_come(v, count)) - 1);
        &versions[first..=last]
    }
}

impl World {
    pub fn note_arrivals(&mut self, seat: Seat, ledger: LedgerId) {
        let (base, app) =
            (self.network.base_chain(ledger), self.processes[seat.process].hosts[&seat.partition].replica.app());
        if base != seat.partition && self.cast.is_sound(ledger) {
            let place = (seat.partition, ledger, app.height(Some(ledger)));
            self.rules.arrivals.insert(place, app.channel(ledger, base).received);
        }
    }

    /// Whether the rules that a replica has decided, or any `ever`, may leave an author no key that all its ledgers accept.
    pub fn may_lack_a_key(&self, seat: Seat, author: &Author, ever: bool) -> bool {
        let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
        let in_force = |&ledger: &LedgerId| {
            let (height, is_base) = (app.height(Some(ledger)), self.network.base_chain(ledger) == seat.partition);
            match ever || (is_base && height < self.chains.height(seat.partition, ledger)) {
                true => &self.rules.versions[usize::from(ledger)],
                false => self.rules.candidates(seat.partition, ledger, height),
            }
        };
        let ledgers = self.network.ledgers_of(seat.partition).iter();
        let versions = ledgers.filter(|&&ledger| author.operator().is_none_or(|own| own == ledger)).map(in_force);
        let ring: Vec<_> = KEYS.ring(author).iter().map(|secret| secret.identity()).collect();
        let narrow = |choices: BTreeSet<Vec<Identity>>, versions: &[Version]| {
            let pairs = choices.iter().flat_map(|keys| versions.iter().map(move |version| (keys, version)));
            pairs.map(|(keys, rules)| keys.iter().copied().filter(|key| rules.admits(author, key)).collect()).collect()
        };
        versions.fold(BTreeSet::from([ring]), narrow).contains(&Vec::new())
    }

    /// Once nothing is on its way: a partition accepts exactly those keys of accounts that all of its ledgers admit.
    /// In an opened one, a gateway knows of no rival's.
    pub fn check_keys(&self, partition: PartitionId) -> Verdict {
        let ledgers = self.network.ledgers_of(partition);
        for seat in self.witnesses(partition, ledgers[0]) {
            let Some(replica) = self.replica(seat) else { continue };
            for author in ACCOUNTS.map(|name| Author::Account(name.into())) {
                let is_gateway = self.processes[seat.process].validator.is_none();
                let is_veiled = is_gateway && partition.is_opened() && !self.acts_for(seat.process, &author);
                for key in KEYS.ring(&author).iter().map(|secret| secret.identity()) {
                    let admits = |ledger| {
                        let is_parting = self.rules.latest(ledger).has_removed(&author, &key)
                            && self.books.has_open_intent(partition, &author);
                        // A base chain tells its gateways nothing more of a removed account.
                        is_parting
                            || (self.rules.admits(ledger, &author, &key)
                                && self.is_introduced(&author, ledger, partition))
                    };
                    let is_admitted = ledgers.iter().copied().all(admits);
                    let accepts = replica.app().may_sign(&author, &key);
                    ensure!(
                        accepts == (is_admitted && !is_veiled),
                        "{seat:?} accepts {key:?} for {author:?}: {accepts}"
                    );
                }
            }
        }
        Ok(())
    }
}
