//! What others can show of the sides that a ledger has opened, for its recovery.
//!
//! A base chain that has lost an opening would sell that side's units again, and give its id to another chain. So a plan
//! collects openings from every disk that it is given, and from the validators of every ledger. An opening proves itself,
//! given its ledger's base handovers, which are collected too. See journal/recovering-sides.md.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_consensus::Record;
use chimera_consensus::witnesses::is_quorum;
use chimera_types::{
    Application, Disk, Handover, Hash, Identity, LedgerId, Lineages, Network, PartitionId, Secret, SetId, Sets,
};

use crate::handover_store::read_in;
use crate::roll::{Outsider, RollCall, SidesAnswer, SidesQuestion};
use crate::{Config, Handle, Replica, data_dir, journals, read_checkpoint_for, read_key, read_network_of};

/// Of each ledger. The asker comes back for more.
const HANDOVERS_PER_ANSWER: usize = 16;
const WAIT_MAX: Duration = Duration::from_secs(3);

type Place = (PartitionId, LedgerId);
type Openings = BTreeMap<Place, Arc<Handover>>;

pub struct Shown {
    pub network: Arc<Network>,
    /// The one that is recovered.
    pub ledger: LedgerId,
    pub lineages: Lineages,
    /// Only those of `ledger` may be unsigned.
    openings: Openings,
    /// Those under which a validator or an archive has blocks. Gateways and certificates have only evidence.
    in_use: Openings,
    /// The validators that have answered, each with the sides that it has.
    told: BTreeMap<Identity, BTreeSet<PartitionId>>,
    secret: Secret,
    /// The only place that the command can be sure to write to.
    data_dir: PathBuf,
}

/// What a validator signs, so that `caller` may ask in its name.
fn warrant(ledger: LedgerId, caller: Identity) -> Hash {
    Hash::of("chimera/4/sides-question", &(ledger, caller))
}

fn of_side(all: &Openings, side: PartitionId) -> impl Iterator<Item = (Place, Arc<Handover>)> {
    all.range((side, 0)..=(side, LedgerId::MAX)).map(|(&place, one)| (place, one.clone()))
}

fn page(sets: &Sets, known: SetId) -> Vec<Arc<Handover>> {
    sets.following(&[known]).take(HANDOVERS_PER_ANSWER).map(|step| step.handover).collect()
}

impl Shown {
    /// For one of the ledger's validators.
    pub fn new(config: &Config, ledger: LedgerId) -> Result<Shown> {
        let (network, lineages) = (read_network_of(config)?, Lineages::default());
        if let Some(path) = &config.checkpoint {
            let checkpoint = read_checkpoint_for(path, &network, &config.genesis)?;
            for partition in network.partitions() {
                let mut sets = Sets::new(network.clone(), partition);
                sets.skip_to(checkpoint.steps(&network, partition));
                lineages.note(&sets);
            }
        }
        Ok(Shown {
            network,
            ledger,
            lineages,
            openings: BTreeMap::new(),
            in_use: BTreeMap::new(),
            told: BTreeMap::new(),
            secret: read_key(&config.key)?,
            data_dir: config.data_dir.clone(),
        })
    }

    /// None, if no partition can open.
    fn ledgers(&self) -> Vec<LedgerId> {
        self.network.ledger_ids().filter(|_| !self.network.lists_every_combination()).collect()
    }

    /// The ledger's sides, each with the set that has opened it.
    pub fn sides(&self) -> impl Iterator<Item = (PartitionId, SetId)> {
        let own = self.openings.iter().filter(|((_, ledger), _)| *ledger == self.ledger);
        own.map(|(&(partition, _), opening)| (partition, opening.set.id))
    }

    /// The validators that have said that they don't run a side. Their own base chains may have lost it too.
    pub fn strangers_to(&self, side: PartitionId) -> BTreeSet<Identity> {
        self.told.iter().filter(|(_, own)| side.is_opened() && !own.contains(&side)).map(|(&who, _)| who).collect()
    }

    /// Whether any validator has said that it runs a side.
    pub fn is_run_by_partner(&self, side: PartitionId) -> bool {
        self.told.values().any(|own| own.contains(&side))
    }

    pub fn openings_in(&self, partition: PartitionId) -> Vec<Arc<Handover>> {
        of_side(&self.openings, partition).map(|(_, one)| one).collect()
    }

    /// The openings of these partitions, after the base handovers that prove them.
    pub fn proofs_of(&self, partitions: impl Iterator<Item = PartitionId>) -> Vec<Arc<Handover>> {
        let opened = Vec::from_iter(partitions.filter(|partition| partition.is_opened()));
        let ledgers = BTreeSet::from_iter(opened.iter().flat_map(|&partition| self.network.ledgers_of(partition)));
        let lines = ledgers.into_iter().flat_map(|&ledger| self.lineages.of(&self.network, ledger).tail(usize::MAX));
        lines.map(|step| step.handover).chain(opened.iter().flat_map(|&at| self.openings_in(at))).collect()
    }

    /// Takes the base handovers and the openings among these, as far as they verify in this order.
    pub fn take(&mut self, handovers: impl IntoIterator<Item = Arc<Handover>>) {
        let ledgers = self.ledgers();
        for handover in handovers.into_iter().filter(|handover| ledgers.contains(&handover.set.id.ledger)) {
            let place @ (partition, _) = (handover.header.draft.partition, handover.set.id.ledger);
            if !handover.is_opening() {
                _ = self.lineages.adopt(&self.network, &handover);
            } else if self.may_be_side(partition)
                && self.openings.get(&place).is_none_or(|known| known.is_unsigned_opening())
                && Sets::new(self.network.clone(), partition).with_lineages(&self.lineages).adopt(&handover).is_ok()
            {
                self.openings.insert(place, handover);
            }
        }
    }

    fn may_be_side(&self, partition: PartitionId) -> bool {
        self.network.knows(partition) && partition.members().is_some_and(|members| members.contains(&self.ledger))
    }

    /// Takes a side as opened by this set of the ledger, unless a signed opening says otherwise.
    pub fn presume(&mut self, partition: PartitionId, first: SetId) {
        if first.ledger == self.ledger
            && self.may_be_side(partition)
            && let Some(set) = self.lineages.get(&self.network, first)
        {
            self.openings.entry((partition, self.ledger)).or_insert_with(|| Handover::opening(partition, set).into());
        }
    }

    /// Takes a side whose opening an earlier recovery has lost as opened anew by this set, unless its chain is still in use.
    pub fn open_anew(&mut self, side: PartitionId, first: SetId) {
        if self.in_use.get(&(side, self.ledger)).is_none_or(|own| own.set.id == first) {
            self.openings.retain(|(at, _), _| *at != side);
            self.openings.extend(of_side(&self.in_use, side));
            self.presume(side, first);
        }
    }

    /// Reads the base handovers in any process's data directory.
    pub fn read_lineages(&self, folder: &Path) -> Result<()> {
        let (network, lineages) = (&self.network, &self.lineages);
        for ledger in self.ledgers() {
            let handovers = data_dir::handovers_in(folder, network, network.base_chain(ledger));
            while let Some(step) = read_in(&handovers, lineages.latest(network, ledger).id.next())?
                && lineages.adopt(network, &step.handover) == Ok(true)
            {}
        }
        Ok(())
    }

    /// Reads the openings in its logs.
    pub fn read_disk(&mut self, folder: &Path) -> Result<()> {
        for partition in data_dir::partitions_in(folder, &self.network)? {
            self.read_store(&data_dir::store_in(folder, &self.network, partition), partition)?;
        }
        Ok(())
    }

    pub fn read_store(&mut self, path: &Path, partition: PartitionId) -> Result<()> {
        if !self.may_be_side(partition) {
            return Ok(());
        }
        chimera_store::create_durably(&self.data_dir)?;
        let scratch = tempfile::tempdir_in(&self.data_dir)?;
        let mut store =
            journals::read_store(path, scratch.path()).with_context(|| format!("cannot read {}", path.display()))?;
        for position in store.recovered() {
            let signed = self.openings_in(partition).iter().filter(|opening| !opening.is_unsigned_opening()).count();
            if signed == self.network.ledgers_of(partition).len() {
                break;
            }
            match Record::read(&mut store, position) {
                Some(Record::Step(step)) if step.handover.is_unsigned_opening() => self.presume(partition, step.id()),
                Some(Record::Step(step)) if step.handover.is_opening() => self.take([step.handover]),
                _ => {}
            }
        }
        if !data_dir::is_mirror(path)? {
            self.in_use.extend(of_side(&self.openings, partition));
        }
        store.check().map_err(anyhow::Error::msg)
    }

    /// Asks the validators of every ledger. Returns the ledgers of which no quorum has told.
    pub fn ask_around(&mut self) -> Result<BTreeSet<LedgerId>> {
        let (this, ledgers) = (&*self, self.ledgers());
        let all = std::thread::scope(|scope| {
            let calls = Vec::from_iter(ledgers.iter().map(|&asked| scope.spawn(move || this.ask(asked))));
            calls.into_iter().map(|call| call.join().expect("a question doesn't panic")).collect::<Result<Vec<_>>>()
        })?;
        let mut silent = BTreeSet::new();
        for (asked, answers) in ledgers.into_iter().zip(all) {
            let has_told = |validator: &Identity| answers.get(validator).is_some_and(|own| own.openings.is_some());
            silent.extend((!is_quorum(&self.lineages.latest(&self.network, asked), has_told)).then_some(asked));
            for (&validator, own) in answers.iter().filter_map(|(from, answer)| Some((from, answer.openings.as_ref()?)))
            {
                self.told.entry(validator).or_default().extend(own.iter().map(|&(side, _)| side));
            }
            for (partition, decision) in answers.into_values().filter_map(|answer| answer.openings).flatten() {
                let is_member =
                    |id: &&SetId| self.may_be_side(partition) && self.network.may_have(partition, id.ledger);
                let first = decision.statement.ballot.sets.first().filter(is_member);
                let set = first.and_then(|&first| self.lineages.get(&self.network, first));
                self.take(set.map(|set| Handover { decision, ..Handover::opening(partition, set) }.into()));
            }
        }
        self.in_use = self.openings.clone();
        Ok(silent)
    }

    /// Follows one ledger's handovers to its present validators, and returns their answers.
    fn ask(&self, asked: LedgerId) -> Result<BTreeMap<Identity, SidesAnswer>> {
        let (network, lineages) = (&self.network, &self.lineages);
        let mut outsider = Outsider::new(network, network.base_chain(asked))?;
        let signature = network.scheme().sign(&self.secret, &warrant(self.ledger, outsider.identity));
        let latest = || [self.ledger, asked].map(|ledger| lineages.latest(network, ledger).id);
        let mut stuck_at = None;
        loop {
            let (known, set) = (latest(), lineages.latest(network, asked));
            let cards = Vec::from_iter(set.validators.iter().map(|validator| &validator.card));
            let others = Vec::from_iter(cards.into_iter().filter(|card| card.identity != self.secret.identity()));
            let handovers = stuck_at.map_or(Vec::new(), |set| page(&lineages.of(network, self.ledger), set));
            let question =
                RollCall::SidesOf(SidesQuestion { known, validator: self.secret.identity(), signature, handovers });
            let read = |_, answer| if let RollCall::Sides(answer) = answer { Some(answer) } else { None };
            let mut answers = outsider.ask(&others, (None, question), WAIT_MAX, read)?;
            let handovers = answers.values().flat_map(|answer| &answer.handovers);
            for handover in handovers.filter(|handover| [self.ledger, asked].contains(&handover.set.id.ledger)) {
                _ = lineages.adopt(network, handover);
            }
            // Each round shows later handovers, so no false answer can prolong this.
            let is_ahead = |set: &SetId| set.ledger == self.ledger && Some(*set) > stuck_at && *set < known[0];
            if let Some(set) = answers.values().filter_map(|answer| answer.stuck_at).filter(is_ahead).min() {
                stuck_at = Some(set);
            } else if latest() == known {
                // This validator's disk is read instead.
                answers.insert(
                    self.secret.identity(),
                    SidesAnswer { stuck_at: None, handovers: Vec::new(), openings: Some(Vec::new()) },
                );
                return Ok(answers);
            }
        }
    }
}

impl<R> Handle<R> {
    /// A validator's answer on one of its base chains. There is none until it has opened the logs of all that chain's sides.
    pub fn sides_of(&self, base: &Replica, caller: Identity, question: &SidesQuestion) -> Option<SidesAnswer> {
        let SidesQuestion { known: [theirs, own], validator, signature, .. } = *question;
        let (network, ledger, sides) = (self.network(), theirs.ledger, base.app().sides());
        let mut handovers = page(base.sets(), own);
        if network.find_ledger(ledger).is_none() {
            return Some(SidesAnswer { stuck_at: None, handovers, openings: Some(Vec::new()) });
        }
        let mut shown = question.handovers.iter().take(HANDOVERS_PER_ANSWER).filter(|to| to.set.id.ledger == ledger);
        let is_known = |id| self.lineages().latest(&network, ledger).id >= id;
        shown.all(|to| is_known(to.set.id) || self.lineages().adopt(&network, to).is_ok());
        let (lineage, mut openings) = (self.lineages().of(&network, ledger), Vec::new());
        let mut is_member = lineage.latest(ledger).weight_of(&validator) > 0;
        {
            let running = BTreeSet::from_iter(self.running());
            let begun = self.0.begun.lock();
            if sides.iter().any(|(side, _)| running.contains(side) && !begun.contains_key(side)) {
                return None;
            }
            for (&partition, members) in begun.iter() {
                let Some((_, latest)) = members.iter().find(|(_, latest)| latest.id.ledger == ledger) else { continue };
                is_member |= latest.weight_of(&validator) > 0;
                openings.extend(members.iter().map(|(opening, _)| (partition, opening.decision.clone())));
            }
        }
        // Only a ledger's own validators may learn whom it deals with.
        let may_know = is_member && network.scheme().signed(&validator, &warrant(ledger, caller), &signature);
        if may_know {
            handovers.extend(page(&lineage, theirs));
        }
        let openings = (may_know || openings.is_empty()).then_some(openings);
        Some(SidesAnswer { stuck_at: openings.is_none().then(|| lineage.latest(ledger).id), handovers, openings })
    }
}
