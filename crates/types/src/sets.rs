//! The validator sets of one partition, and the checks of quorums against them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use crate::{
    Ballot, Card, Committee, Handover, HandoverStore, Hash, Header, Height, Kind, LedgerId, Lineages, Network,
    PartitionId, ProofError, Quorum, SetId, Statement, Step, ValidatorSet,
};

const COMMITTEES_CACHED_MAX: usize = 16;
const CARDS_REMEMBERED_MAX: usize = 16_384;

/// The validator sets that one partition is known to have had.
///
/// It always knows each ledger's first set and its latest. Those between may be in memory, in a store, or forgotten.
/// In an opened partition both are [`ValidatorSet::unknown`] until the ledger's opening comes.
#[derive(Debug, Clone)]
pub struct Sets {
    network: Arc<Network>,
    partition: PartitionId,
    ledgers: Arc<[LedgerId]>,
    /// The set that each of them began with.
    first: Arc<[Arc<ValidatorSet>]>,
    /// In an opened partition, the steps that brought those in, each with its line. They stay in memory, and in no store.
    openings: BTreeMap<LedgerId, (Step, Hash)>,
    /// Where an opening's set must be found. Without them it must be its ledger's very first.
    lineages: Option<Lineages>,
    /// Only for [`Sets::of_base_chains`].
    base_chains: Vec<Arc<Sets>>,
    /// For each ledger, the steps that are in memory, by epoch, each with its line.
    steps: BTreeMap<LedgerId, Vec<(Step, Hash)>>,
    /// With it, how many steps of each ledger stay in memory.
    store: Option<(Arc<dyn HandoverStore>, usize)>,
    committees: Arc<Mutex<BTreeMap<Vec<SetId>, Arc<Committee>>>>,
    /// The digests of cards that have passed their checks.
    sound_cards: Arc<Mutex<BTreeSet<Hash>>>,
}

impl Sets {
    /// These keep every handover in memory, until they are told to forget.
    pub fn new(network: Arc<Network>, partition: PartitionId) -> Sets {
        let first = network
            .ledgers_of(partition)
            .iter()
            .map(|&ledger| network.set_at_origin(partition, ledger).clone())
            .collect();
        Sets::starting(network, partition, first)
    }

    /// The same with these first sets, one for each of the partition's ledgers, in order.
    pub fn starting(network: Arc<Network>, partition: PartitionId, first: Vec<Arc<ValidatorSet>>) -> Sets {
        let ledgers: Arc<[_]> = first.iter().map(|set| set.id.ledger).collect();
        let (steps, first) = (ledgers.iter().map(|&ledger| (ledger, Vec::new())).collect(), first.into());
        Sets {
            network,
            partition,
            ledgers,
            first,
            openings: BTreeMap::new(),
            lineages: None,
            base_chains: Vec::new(),
            steps,
            store: None,
            committees: Arc::default(),
            sound_cards: Arc::default(),
        }
    }

    /// An opened partition's sets for a client, from those of its ledgers' base chains, in order.
    ///
    /// They don't tell at which heights a set served. That never stopped retired keys, since a forger chooses the height.
    pub fn of_base_chains(network: Arc<Network>, partition: PartitionId, base_chains: Vec<Arc<Sets>>) -> Sets {
        let latest = base_chains.iter().map(|base| base.latest(base.ledgers[0]).clone()).collect();
        Sets { base_chains, ..Sets::starting(network, partition, latest) }
    }

    /// From now on every step is put in the store, and only each ledger's last `tail` stay in memory.
    #[must_use]
    pub fn with_store(self, store: Arc<dyn HandoverStore>, tail: usize) -> Sets {
        Sets { store: Some((store, tail)), ..self }
    }

    #[must_use]
    pub fn with_lineages(self, lineages: &Lineages) -> Sets {
        Sets { lineages: self.partition.is_opened().then(|| lineages.clone()), ..self }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    pub fn ledgers(&self) -> &[LedgerId] {
        &self.ledgers
    }

    /// The set that one of the partition's ledgers began it with.
    pub fn first(&self, ledger: LedgerId) -> &Arc<ValidatorSet> {
        self.first.iter().find(|set| set.id.ledger == ledger).unwrap_or_else(|| &self.network.ledger(ledger).set)
    }

    pub fn first_ids(&self) -> Vec<SetId> {
        self.first.iter().map(|set| set.id).collect()
    }

    /// Whether any set of the ledger is known. Until then it counts as dark.
    pub fn has_begun(&self, ledger: LedgerId) -> bool {
        !self.latest(ledger).id.is_unknown()
    }

    pub fn opening(&self, ledger: LedgerId) -> Option<&Arc<Handover>> {
        self.openings.get(&ledger).map(|(step, _)| &step.handover)
    }

    /// Whether a set is from before its ledger's opening, and so never served this partition.
    pub fn precedes_opening(&self, id: SetId) -> bool {
        self.opening(id.ledger).is_some_and(|opening| id < opening.set.id)
    }

    /// The newest known set of one of the partition's ledgers.
    pub fn latest(&self, ledger: LedgerId) -> &Arc<ValidatorSet> {
        self.last_handover(ledger).map_or_else(|| self.first(ledger), |handover| &handover.set)
    }

    pub fn latest_ids(&self) -> Vec<SetId> {
        self.ledgers().iter().map(|&ledger| self.latest(ledger).id).collect()
    }

    /// An opening doesn't count, since it is no block.
    pub fn last_handover(&self, ledger: LedgerId) -> Option<&Arc<Handover>> {
        self.in_memory(ledger).next_back().map(|step| &step.handover)
    }

    /// Whether a set is the latest or an earlier one, even if it is forgotten.
    pub fn has_reached(&self, id: SetId) -> bool {
        self.steps.contains_key(&id.ledger)
            && (id.is_unknown() || (self.has_begun(id.ledger) && id <= self.latest(id.ledger).id))
    }

    pub fn has_retired(&self, id: SetId) -> bool {
        self.has_reached(id) && id != self.latest(id.ledger).id
    }

    pub fn get(&self, id: SetId) -> Option<Arc<ValidatorSet>> {
        if !self.base_chains.is_empty() {
            return self.base_chains.iter().find_map(|base| base.get(id));
        }
        let first = self.steps.get(&id.ledger).map(|_| self.first(id.ledger))?;
        if id == first.id { Some(first.clone()) } else { self.handover(id).map(|handover| handover.set.clone()) }
    }

    /// For an opened partition, a set that it may never have reached. An epoch has the same in all of a ledger's partitions.
    pub fn on_base_chain(&self, id: SetId) -> Option<Arc<ValidatorSet>> {
        self.lineages.as_ref()?.get(&self.network, id)
    }

    /// Whether this very set is known under its number.
    pub fn has(&self, set: &Arc<ValidatorSet>) -> bool {
        self.get(set.id).as_ref() == Some(set)
    }

    /// The handover that brought in a set.
    pub fn handover(&self, id: SetId) -> Option<Arc<Handover>> {
        self.kept(id).map(|(step, _)| step.handover.clone()).or_else(|| self.stored(id).map(|step| step.handover))
    }

    /// Whether a set's epoch has ended at or below the header's height, with another block.
    pub fn has_ended_without(&self, id: SetId, header: &Header) -> bool {
        let end = self.has_retired(id).then(|| self.handover(id.next())).flatten();
        end.is_some_and(|end| end.header.draft.height <= header.draft.height && end.header != *header)
    }

    pub fn step(&self, id: SetId) -> Option<Step> {
        self.kept(id).map(|(step, _)| step.clone()).or_else(|| self.stored(id))
    }

    fn stored(&self, id: SetId) -> Option<Step> {
        self.store
            .as_ref()
            .filter(|_| self.has_reached(id) && !id.is_unknown() && !self.precedes_opening(id))?
            .0
            .get(id)
    }

    fn kept(&self, id: SetId) -> Option<&(Step, Hash)> {
        let steps = self.steps.get(&id.ledger)?;
        let opening = || self.openings.get(&id.ledger).filter(|(step, _)| step.id() == id);
        steps.binary_search_by_key(&id, |(step, _)| step.id()).ok().map(|at| &steps[at]).or_else(opening)
    }

    /// The step that leads on from a set, if it can be proved.
    fn step_after(&self, id: SetId) -> Option<Step> {
        let next = if id.is_unknown() { self.opening(id.ledger)?.set.id } else { id.next() };
        self.step(next).filter(|step| !step.handover.is_unsigned_opening())
    }

    /// A ledger's steps that are in memory, oldest first.
    pub fn in_memory(&self, ledger: LedgerId) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.get(&ledger).into_iter().flatten().map(|(step, _)| step)
    }

    /// The openings, and each ledger's last `count` steps as far as they are in memory.
    pub fn tail(&self, count: usize) -> Vec<Step> {
        let last = self.steps.values().flat_map(|steps| &steps[steps.len().saturating_sub(count)..]);
        self.openings.values().chain(last).map(|(step, _)| step.clone()).collect()
    }

    /// The steps after these sets, of their ledgers only, in an order in which [`Sets::adopt`] takes them.
    ///
    /// A ledger's end where one is missing, or was decided together with a set that the others don't reach.
    pub fn following(&self, after: &[SetId]) -> impl Iterator<Item = Step> + use<'_> {
        let mut reached: BTreeMap<_, _> = after.iter().map(|&id| (id.ledger, id)).collect();
        let mut next: BTreeMap<_, _> = after.iter().filter_map(|&id| Some((id.ledger, self.step_after(id)?))).collect();
        std::iter::from_fn(move || {
            let is_reached = |id: &SetId| reached.get(&id.ledger).is_none_or(|last| !last.is_unknown() && id <= last);
            let is_readable = |quorum: &Quorum| {
                quorum.statement.ballot.sets.iter().all(|id| is_reached(id) || quorum.enclosed_set(*id).is_some())
            };
            let ready = next.values().filter(|step| step.handover.is_opening() || is_readable(&step.handover.decision));
            let id = ready.min_by_key(|step| step.handover.header.draft.height)?.id();
            reached.insert(id.ledger, id);
            let step = next.remove(&id.ledger);
            next.extend(self.step_after(id).map(|step| (id.ledger, step)));
            step
        })
    }

    /// Every handover from the first sets on, as far as none is missing. There may be very many.
    pub fn history(&self) -> Vec<Arc<Handover>> {
        let origin =
            Vec::from_iter(self.ledgers.iter().map(|&ledger| self.network.set_at_origin(self.partition, ledger).id));
        self.following(&origin).map(|step| step.handover).collect()
    }

    /// A digest of the line of handovers that leads to a set. Correct ledgers have only one line.
    pub fn line(&self, id: SetId) -> Option<Hash> {
        let has_none = || id.is_unknown() || self.precedes_opening(id) || self.first.iter().any(|set| set.id == id);
        let first = || has_none().then_some(Hash::ZERO);
        self.kept(id).map(|&(_, line)| line).or_else(first).or_else(|| self.step(id).map(|step| step.line()))
    }

    /// Whether `other` is known to have followed another line of a ledger's handovers.
    pub fn disputes(&self, other: &Sets, ledger: LedgerId) -> bool {
        if !(self.ledgers.contains(&ledger) && other.ledgers.contains(&ledger)) {
            return false;
        }
        let shared = self.latest(ledger).id.min(other.latest(ledger).id);
        self.line(shared).zip(other.line(shared)).is_some_and(|(own, other)| own != other)
    }

    /// Verifies a handover and adds it. Returns whether it was new.
    pub fn adopt(&mut self, handover: &Arc<Handover>) -> Result<bool, ProofError> {
        let set = &handover.set;
        if handover.is_opening() {
            return self.adopt_opening(handover);
        } else if self.has_reached(set.id) {
            return Ok(false);
        }
        self.check_decision(handover)?;
        if !self.has_sound_cards(set) {
            return Err(ProofError::BadHandover);
        }
        let last = self.kept(self.latest(set.id.ledger).id).map(|(step, line)| (step, *line));
        self.trust(Step::after(last, handover.clone()));
        Ok(true)
    }

    /// The signatures on an opening that was only trusted count as new.
    fn adopt_opening(&mut self, opening: &Handover) -> Result<bool, ProofError> {
        let ledger = opening.set.id.ledger;
        let is_news = match self.opening(ledger) {
            Some(own) => own.is_unsigned_opening() && own.header == opening.header,
            // Later handovers may have outlived the log that had it. Old quorums still need its set.
            None if self.last_handover(ledger).is_some() => {
                self.has_retired(opening.set.id) && self.step(opening.set.id).is_none()
            }
            None => !(self.ledgers.contains(&ledger) && self.has_begun(ledger)),
        };
        if is_news {
            // The base chain's copy, so that a process holds each set once.
            let set = self.check_opening(opening)?;
            self.trust(Step::after(None, Arc::new(Handover { set, ..opening.clone() })));
        }
        Ok(is_news)
    }

    /// Begins a side on the word of this process's own base chain. Returns whether that was news.
    pub fn begin(&mut self, set: Arc<ValidatorSet>) -> bool {
        let ledger = set.id.ledger;
        let is_news = self.partition.is_opened() && self.ledgers.contains(&ledger) && self.opening(ledger).is_none();
        if is_news {
            self.trust(Step::after(None, Arc::new(Handover::opening(self.partition, set))));
        }
        is_news
    }

    /// Whether the ledger's base chain has had this set, and a quorum of it has signed the opening.
    fn check_opening(&self, Handover { set, header, decision }: &Handover) -> Result<Arc<ValidatorSet>, ProofError> {
        if !self.ledgers.contains(&set.id.ledger) {
            return Err(ProofError::BadHandover);
        }
        let known = self.lineages.clone().unwrap_or_default().get(&self.network, set.id);
        let due = Handover::opening(self.partition, known.ok_or(ProofError::UnknownSet(set.id))?);
        let voters = Committee::new(self.network.scheme(), vec![due.set.clone()]);
        let is_sound = (&due.set, &due.header, &due.decision.statement) == (set, header, &decision.statement)
            && decision.enclosed.is_empty()
            && !voters.quorate_in(decision).is_empty()
            && self.are_signed(&voters, decision);
        if is_sound { Ok(due.set) } else { Err(ProofError::BadHandover) }
    }

    /// Adds a step without verifying it, unless it can't be this partition's. It may be old, or leave a gap.
    pub fn trust(&mut self, step: Step) {
        let id = step.id();
        let fits = step.handover.header.draft.partition == self.partition && self.steps.contains_key(&id.ledger);
        if fits && step.handover.is_opening() {
            let first =
                |set: &Arc<ValidatorSet>| if set.id.ledger == id.ledger { &step.handover.set } else { set }.clone();
            self.first = self.first.iter().map(first).collect();
            self.openings.insert(id.ledger, (step.clone(), step.line()));
            return;
        } else if !fits || (id <= self.first(id.ledger).id && !self.first(id.ledger).id.is_unknown()) {
            return;
        }
        self.store.iter().for_each(|(store, _)| store.put(&step));
        let (line, steps) = (step.line(), self.steps.entry(id.ledger).or_default());
        match steps.binary_search_by_key(&id, |(step, _)| step.id()) {
            Ok(at) => steps[at] = (step, line),
            Err(at) => steps.insert(at, (step, line)),
        }
        self.store.as_ref().map(|&(_, tail)| tail).into_iter().for_each(|tail| self.keep_last(tail));
    }

    /// Trusts those of a checkpoint's steps that are beyond the latest sets.
    pub fn skip_to(&mut self, checkpoint: &[Step]) {
        let beyond: Vec<_> = checkpoint.iter().filter(|step| !self.has_reached(step.id())).collect();
        beyond.into_iter().for_each(|step| self.trust(step.clone()));
    }

    /// Drops from memory all but each ledger's last `count` steps, and never the last.
    pub fn keep_last(&mut self, count: usize) {
        self.steps.values_mut().for_each(|steps| drop(steps.drain(..steps.len().saturating_sub(count.max(1)))));
    }

    /// The steps that a quorum of this ballot needs, and that are forgotten.
    pub fn forgotten(&self, ballot: &Ballot) -> Vec<SetId> {
        let needed = ballot.sets.iter().filter(|&&id| self.has_retired(id)).flat_map(|&id| [id, id.next()]);
        needed.filter(|&id| self.get(id).is_none()).collect()
    }

    /// Whether the set before it has decided this handover too, besides the one that was adopted.
    pub fn is_rival(&self, handover: &Handover) -> bool {
        if handover.is_opening() {
            let differs = self.opening(handover.set.id.ledger).is_some_and(|own| own.header != handover.header);
            return differs && self.check_opening(handover).is_ok();
        }
        let Some(adopted) = self.handover(handover.set.id) else { return false };
        // The adopted handover ended the old set's service, perhaps below the rival's height.
        let before = || {
            let (mut sets, id) = (self.clone(), adopted.set.id);
            let previous = self.step(id.previous()).map(|step| (step.clone(), step.line()));
            sets.steps.insert(id.ledger, previous.into_iter().collect());
            sets
        };
        (adopted.header != handover.header || adopted.set != handover.set) && before().check_decision(handover).is_ok()
    }

    /// A ledger beyond its bound could otherwise name a key that cancels its partners' keys in a sum.
    fn has_sound_cards(&self, set: &ValidatorSet) -> bool {
        self.check_cards(set, &mut { usize::MAX })
    }

    /// Whether a set of one of the partition's ledgers is well formed, and its new cards are all sound. Each takes one of
    /// `pairings`. If those run out the answer is no, and the next call goes on from there.
    pub fn check_cards(&self, set: &ValidatorSet, pairings: &mut usize) -> bool {
        let known: BTreeMap<_, _> =
            self.latest(set.id.ledger).validators.iter().map(|v| (v.card.identity, &v.card)).collect();
        let cards = set.validators.iter().map(|validator| &validator.card);
        let sound = || self.sound_cards.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        let is_sound = |card: &Card| {
            let digest = Hash::of("chimera/1/sound-card", card);
            if sound().contains(&digest) {
                return true;
            }
            let Some(left) = pairings.checked_sub(1) else { return false };
            *pairings = left;
            if sound().len() >= CARDS_REMEMBERED_MAX {
                sound().clear();
            }
            card.check(self.network.scheme()).is_ok_and(|()| {
                sound().insert(digest);
                true
            })
        };
        set.check_shape().is_ok() && cards.filter(|card| known.get(&card.identity) != Some(card)).all(is_sound)
    }

    /// Whether the set before has decided a handover. This says nothing of the new set's cards.
    pub fn check_decision(&self, handover: &Handover) -> Result<(), ProofError> {
        if handover.is_opening() {
            return self.check_opening(handover).map(drop);
        }
        let Handover { set, header, decision } = handover;
        let SetId { ledger, epoch } = set.id;
        let old = Some(SetId { ledger, epoch: epoch.wrapping_sub(1) });
        let voters = decision.statement.ballot.sets.iter().copied().find(|id| id.ledger == ledger);
        let bound = voters == old
            && header.is_small()
            && header.draft.link(ledger).map(|link| link.set) == old
            && header.draft.partition == self.partition
            && header.results.handovers.contains(&set.hash())
            && decision.statement.kind == Kind::TwoA
            && decision.statement.block == header.hash();
        if bound && self.verify(decision)?.contains(&ledger) { Ok(()) } else { Err(ProofError::BadHandover) }
    }

    pub fn committee(&self, ids: &[SetId]) -> Result<Arc<Committee>, ProofError> {
        let sets = ids.iter().map(|&id| self.get(id).ok_or(ProofError::UnknownSet(id)));
        let sets = sets.collect::<Result<Vec<_>, _>>()?;
        let mut cache = self.committees.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        // Clones share the cache, and may have adopted different sets under one number.
        let same =
            |committee: &&Arc<Committee>| committee.sets().iter().zip(&sets).all(|(a, b)| Arc::ptr_eq(a, b) || a == b);
        if let Some(committee) = cache.get(ids).filter(same) {
            return Ok(committee.clone());
        }
        if cache.len() >= COMMITTEES_CACHED_MAX {
            cache.pop_first();
        }
        let committee = Arc::new(Committee::new(self.network.scheme(), sets));
        cache.insert(ids.to_vec(), committee.clone());
        Ok(committee)
    }

    /// The committee of a ballot, if the ballot has a shape that this partition allows.
    pub fn voters(&self, ballot: &Ballot) -> Result<Arc<Committee>, ProofError> {
        self.check_shape(ballot)?;
        self.committee(&ballot.sets)
    }

    /// The same for a statement's ballot.
    pub fn voters_on(&self, statement: &Statement) -> Result<Arc<Committee>, ProofError> {
        if statement.is_timeout_for_term() && !statement.ballot.sets[0].is_unknown() {
            self.committee(&statement.ballot.sets)
        } else {
            self.voters(&statement.ballot)
        }
    }

    fn check_shape(&self, ballot: &Ballot) -> Result<(), ProofError> {
        let well_formed = match ballot.is_joint() {
            true => ballot.ledgers().eq(self.ledgers().iter().copied()),
            false => ballot.sets.len() == 1 && self.ledgers().len() > 1,
        };
        if well_formed && !ballot.sets.iter().any(|id| id.is_unknown()) { Ok(()) } else { Err(ProofError::BadBallot) }
    }

    /// The committee that a quorum is read with.
    pub fn signatories(&self, quorum: &Quorum) -> Result<Arc<Committee>, ProofError> {
        let ballot = &quorum.statement.ballot;
        if !quorum.is_well_formed() {
            return Err(ProofError::BadParts);
        } else if quorum.enclosed.is_empty() {
            return self.voters_on(&quorum.statement);
        }
        self.check_shape(ballot)?;
        let fits = |set: &Arc<ValidatorSet>| ballot.sets.contains(&set.id) && set.check_shape().is_ok();
        if quorum.enclosed.len() > ballot.sets.len() || !quorum.enclosed.iter().all(fits) {
            return Err(ProofError::Malformed);
        }
        let set =
            |&id: &SetId| quorum.enclosed_set(id).cloned().or_else(|| self.get(id)).ok_or(ProofError::UnknownSet(id));
        Ok(Arc::new(Committee::new(self.network.scheme(), ballot.sets.iter().map(set).collect::<Result<_, _>>()?)))
    }

    /// Adds to a joint quorum the sets that it is read with here, if they are `disputed`.
    pub fn enclose(&self, quorum: &mut Quorum, disputed: impl Fn(SetId) -> bool) {
        let ids = &quorum.statement.ballot.sets;
        let lacks = |id: &&SetId| {
            ids.len() > 1
                && (self.partition.is_opened() || !self.first_ids().contains(id))
                && quorum.needs_keys_of(id.ledger)
                && disputed(**id)
                && quorum.enclosed_set(**id).is_none()
        };
        let sets: Vec<_> = ids.iter().filter(lacks).filter_map(|&id| self.get(id)).collect();
        quorum.enclosed.extend(sets);
    }

    /// The enclosed sets that aren't the ones adopted here.
    fn foreign<'a>(&self, quorum: &'a Quorum) -> impl Iterator<Item = &'a Arc<ValidatorSet>> {
        quorum.enclosed.iter().filter(|set| !self.has(set))
    }

    /// Whether the set was the partition's at this height, as far as is known. One whose end is forgotten never was.
    pub fn served_at(&self, id: SetId, height: Height) -> bool {
        if !self.base_chains.is_empty() {
            return self.has_reached(id);
        }
        let height_of = |id: SetId| self.handover(id).map(|handover| handover.header.draft.height);
        height_of(id).is_none_or(|start| start < height)
            && (!self.has_retired(id) || height_of(id.next()).is_some_and(|end| height <= end))
    }

    /// The ledgers whose quorum the signers are, without checking the signature.
    pub fn weigh(&self, quorum: &Quorum) -> Result<Vec<LedgerId>, ProofError> {
        self.weigh_with_voters(quorum).map(|(_, ledgers)| ledgers)
    }

    pub(crate) fn weigh_with_voters(&self, quorum: &Quorum) -> Result<(Arc<Committee>, Vec<LedgerId>), ProofError> {
        let (voters, statement) = (self.signatories(quorum)?, &quorum.statement);
        if quorum.signers.0.len() > voters.members().len().div_ceil(8) {
            return Err(ProofError::BadSignature);
        }
        let mut ledgers = voters.quorate_in(quorum);
        ledgers.retain(|&ledger| self.foreign(quorum).all(|set| set.id.ledger != ledger));
        if statement.kind != Kind::Timeout {
            let serving = |id: &&SetId| self.served_at(**id, statement.height);
            ledgers.retain(|&ledger| statement.ballot.sets.iter().filter(serving).any(|id| id.ledger == ledger));
        }
        if ledgers.is_empty() { Err(ProofError::NoQuorum) } else { Ok((voters, ledgers)) }
    }

    /// Checks the signatures, and returns the ledgers whose quorum the signers are. There is at least one.
    pub fn verify(&self, quorum: &Quorum) -> Result<Vec<LedgerId>, ProofError> {
        let (voters, ledgers) = self.weigh_with_voters(quorum)?;
        let signed = self.are_signed(&voters, quorum) && self.encloses_sound_cards(quorum);
        if signed { Ok(ledgers) } else { Err(ProofError::BadSignature) }
    }

    /// [`Committee::has_signed`] in this partition.
    pub fn are_signed(&self, voters: &Committee, votes: &Quorum) -> bool {
        voters.has_signed(votes, self.network.domain(self.partition), self.partition)
    }

    pub(crate) fn encloses_sound_cards(&self, quorum: &Quorum) -> bool {
        self.foreign(quorum).all(|set| self.has_sound_cards(set))
    }
}
