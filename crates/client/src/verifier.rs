//! Verifies certificates at a pairing for each block, and follows each listed partition's validator sets.
//!
//! An epoch has the same set in every partition, so those of an opened partition are its ledgers' base chains'.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use chimera_ops::{
    Certificate, Directory, Expected, Operation, Outcome, ProvenBlock, SetHistory, VerifyError, retired_sets,
};
use chimera_types::{
    Charter, Checkpoint, Handover, Hash, Horizon, ListedTable, Network, PartitionId, Proof, ProofError, Quorum, SetId,
    Sets, Step,
};
use smallvec::SmallVec;

use crate::lock;

const PROOFS_REMEMBERED_MAX: usize = 8_192;
/// Three weeks of hourly changes.
const SETS_KEPT: usize = 512;

struct Verified {
    block: ProvenBlock,
    proof: Arc<Proof>,
}

/// A block can have several proofs: one for each ledger that decided it alone, and one with overlap assurance.
type Proofs = SmallVec<[Arc<Verified>; 2]>;

#[derive(Default)]
struct Remembered {
    by_block: HashMap<Hash, Proofs>,
    oldest_first: VecDeque<Hash>,
}

impl Remembered {
    fn insert(&mut self, verified: Arc<Verified>) {
        self.oldest_first.push_back(verified.block.hash());
        self.by_block.entry(verified.block.hash()).or_default().push(verified);
        if self.oldest_first.len() > PROOFS_REMEMBERED_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_block.remove(&oldest);
        }
    }
}

struct Partition {
    sets: Mutex<Arc<Sets>>,
    /// When this verifier last learned of handovers, each time with the sets that it had until then.
    advances: Mutex<VecDeque<(Instant, Vec<SetId>)>>,
    /// Held through pairings, so that threads check a proof once between them, and never with outdated sets.
    proving: Mutex<Kept>,
}

/// Which of a partition's steps stay in memory.
struct Kept {
    /// Of each ledger.
    last: usize,
    /// Older ones that were needed lately, oldest first.
    recalled: VecDeque<Step>,
}

impl Kept {
    fn trim(&self, sets: &mut Sets) {
        sets.keep_last(self.last);
        self.recalled.iter().for_each(|step| sets.trust(step.clone()));
    }
}

/// Verifies a history from the first sets on, and takes it unless it is known to lead elsewhere.
fn restore_forgotten(sets: &mut Sets, history: &[Arc<Handover>]) -> Result<(), ProofError> {
    let mut whole = Sets::new(sets.network().clone(), sets.partition());
    history.iter().try_for_each(|handover| whole.adopt(handover).map(drop))?;
    let steps = whole.tail(usize::MAX);
    if steps.iter().any(|step| sets.line(step.id()).is_some_and(|line| line != step.line())) {
        return Err(ProofError::BadHandover);
    }
    steps.into_iter().for_each(|step| sets.trust(step));
    Ok(())
}

pub struct Verifier {
    /// The network as it was given, and then after each growth. Both lists only grow, so reading them takes no lock.
    networks: boxcar::Vec<Arc<Network>>,
    partitions: ListedTable<Partition>,
    /// Held while the network grows. It has checkpoints' steps for the partitions that aren't known yet, by name.
    awaited: Mutex<BTreeMap<String, Vec<Step>>>,
    /// Only checkpoints move it. A handover doesn't tell what the old set had approved.
    horizon: Mutex<Horizon>,
    remembered: Mutex<Remembered>,
    /// By block, so that threads check a proof of an opened partition once between them.
    proving: [Mutex<()>; 32],
}

impl Verifier {
    pub fn new(network: Arc<Network>) -> Verifier {
        let (networks, partitions, awaited, horizon, remembered, proving) = Default::default();
        let verifier = Verifier { networks, partitions, awaited, horizon, remembered, proving };
        verifier.publish(network, &mut BTreeMap::new());
        verifier
    }

    fn publish(&self, network: Arc<Network>, awaited: &mut BTreeMap<String, Vec<Step>>) {
        self.partitions.grow(&network, |id| {
            let mut sets = Sets::new(network.clone(), id);
            sets.skip_to(&awaited.remove(&*network.partition_name(id)).unwrap_or_default());
            let sets = Mutex::new(Arc::new(sets));
            let proving = Kept { last: SETS_KEPT, recalled: VecDeque::new() }.into();
            Partition { sets, advances: Mutex::default(), proving }
        });
        self.networks.push(network);
    }

    fn listed(&self, partition: PartitionId) -> &Partition {
        self.partitions.get(partition).expect("the partition is of this network")
    }

    /// Takes a ledger that has joined by this charter for true. Its source must be trusted, so no gateway's word will do.
    pub fn accept(&self, charter: Charter) -> Result<(), String> {
        let mut awaited = lock(&self.awaited);
        let grown = self.network().accept(&[charter.into()])?;
        lock(&self.horizon).check(&grown)?;
        if grown.partitions() != self.network().partitions() {
            self.publish(grown, &mut awaited);
        }
        Ok(())
    }

    /// With the additions that have been verified so far.
    pub fn network(&self) -> &Arc<Network> {
        &self.networks[self.networks.count() - 1]
    }

    /// Verifies the additions that aren't known, and takes them on.
    pub fn extend(&self, directory: &Directory) -> Result<(), VerifyError> {
        let mut awaited = lock(&self.awaited);
        let grown = directory.extend(self.network()).map_err(VerifyError::Directory)?;
        if grown.partitions() != self.network().partitions() {
            let known = self.network().additions().len();
            directory.check_within(&lock(&self.horizon), &grown, known).map_err(VerifyError::Directory)?;
            self.publish(grown, &mut awaited);
        }
        Ok(())
    }

    /// Panics on a partition that is not of this network.
    pub fn sets(&self, partition: PartitionId) -> Arc<Sets> {
        if partition.is_opened() {
            let bases = self.sources(partition).map(|base| self.sets(base)).collect();
            return Arc::new(Sets::of_base_chains(self.network().clone(), partition, bases));
        }
        lock(&self.listed(partition).sets).clone()
    }

    /// The listed partitions whose handovers tell this one's sets, in ascending order. An unknown one has none.
    pub fn sources(&self, partition: PartitionId) -> impl Iterator<Item = PartitionId> + use<> {
        let network = self.network();
        let sources: SmallVec<[_; 4]> = match partition.members() {
            _ if !network.knows(partition) => SmallVec::new(),
            Some(members) => members.iter().map(|&ledger| network.base_chain(ledger)).collect(),
            None => smallvec::smallvec![partition],
        };
        sources.into_iter()
    }

    /// Verifies the additions and handovers that aren't known, and keeps them for good, up to the first that fails.
    pub fn adopt(&self, handovers: &SetHistory) -> Result<(), ProofError> {
        handovers
            .directory
            .iter()
            .try_for_each(|directory| self.extend(directory))
            .or(Err(ProofError::BadDirectory))?;
        self.take_in(handovers, |sets, history, kept| {
            let is_forgotten = |sets: &Sets, id| sets.has_reached(id) && sets.get(id).is_none();
            let adopted = if history.iter().any(|handover| is_forgotten(sets, handover.set.id)) {
                restore_forgotten(sets, history)
            } else {
                history.iter().try_for_each(|handover| sets.adopt(handover).map(drop))
            };
            kept.last = sets.ledgers().iter().map(|&ledger| sets.in_memory(ledger).count()).fold(kept.last, usize::max);
            adopted
        })
    }

    /// Like [`Verifier::adopt`], but forgets the oldest, so that a client can run for years.
    pub(crate) fn follow(&self, handovers: &SetHistory) -> Result<(), ProofError> {
        self.take_in(handovers, |sets, history, kept| {
            let adopted = history.iter().try_for_each(|handover| sets.adopt(handover).map(drop));
            kept.trim(sets);
            adopted
        })
    }

    fn take_in(
        &self,
        handovers: &SetHistory,
        step: impl Fn(&mut Sets, &[Arc<Handover>], &mut Kept) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        handovers.partitions.iter().filter(|(_, history)| !history.is_empty()).try_for_each(|(name, history)| {
            let id = match self.network().partition_named(name) {
                // Its sets are its base chains'. The histories that 0.4.0 saved list it all the same.
                None if history[0].header.draft.partition.is_opened() => return Ok(()),
                // A gateway may know ledgers whose charters this verifier hasn't been given.
                None if history[0].header.draft.partition.chartered_ledger().is_some() => return Ok(()),
                id => id.ok_or(ProofError::Malformed)?,
            };
            self.change_sets(id, |sets, kept| step(sets, history, kept))
        })
    }

    /// Takes a checkpoint's sets for true, where they are newer than the known ones. Nothing verifies them.
    ///
    /// Those of an added partition apply from the moment that its addition is learned.
    pub fn trust(&self, checkpoint: &Checkpoint) -> Result<(), String> {
        let mut awaited = lock(&self.awaited);
        checkpoint.check(self.network())?;
        lock(&self.horizon).advance(&checkpoint.directory);
        for (name, steps) in &checkpoint.partitions {
            match self.network().partition_named(name) {
                Some(partition) => self.change_sets(partition, |sets, _| sets.skip_to(steps)),
                None => {
                    let known = awaited.entry(name.clone()).or_default();
                    known.retain(|step| !steps.contains(step));
                    known.extend_from_slice(steps);
                }
            }
        }
        Ok(())
    }

    /// The latest sets that are known, from which a later verifier can start.
    pub fn checkpoint(&self) -> Checkpoint {
        let mut partitions = lock(&self.awaited).clone();
        let steps = |id| (self.network().partition_name(id).into(), self.sets(id).tail(1));
        partitions.extend(self.network().partitions().map(steps));
        let directory = lock(&self.horizon).clone().with_charters_of(self.network());
        Checkpoint { network: self.network().id(), partitions, directory }
    }

    /// Keeps old steps that a known one has proven, until as many others as are kept of new ones have followed.
    pub(crate) fn recall(&self, partition: PartitionId, steps: Vec<Step>) {
        self.change_sets(partition, |sets, kept| {
            kept.recalled.retain(|old| steps.iter().all(|step| step.id() != old.id()));
            kept.recalled
                .drain(..(kept.recalled.len() + steps.len()).saturating_sub(SETS_KEPT).min(kept.recalled.len()));
            kept.recalled.extend(steps);
            kept.trim(sets);
        });
    }

    fn change_sets<T>(&self, id: PartitionId, change: impl FnOnce(&mut Sets, &mut Kept) -> T) -> T {
        let partition = self.listed(id);
        let (mut kept, before) = (lock(&partition.proving), self.sets(id));
        let mut sets = Sets::clone(&before);
        let result = change(&mut sets, &mut kept);
        if sets.latest_ids() != before.latest_ids() {
            self.forget_disproved(&before, &sets);
            let mut advances = lock(&partition.advances);
            advances.push_back((Instant::now(), before.latest_ids()));
            let excess = advances.len().saturating_sub(SETS_KEPT);
            advances.drain(..excess);
        }
        *lock(&partition.sets) = Arc::new(sets);
        result
    }

    /// A handover can show that a set signed a block after its time.
    fn forget_disproved(&self, before: &Sets, after: &Sets) {
        let weighs_alike = |quorum: &Quorum| before.weigh(quorum) == after.weigh(quorum);
        let stands = |Verified { proof, .. }: &Verified| {
            proof.header.draft.partition != after.partition() || proof.quorums.iter().all(weighs_alike)
        };
        lock(&self.remembered).by_block.values_mut().for_each(|proofs| proofs.retain(|verified| stands(verified)));
    }

    /// Checks that the certificate, as it stands, proves this outcome and that it is the expected one. A change of suppliers has two.
    pub fn check<'a>(&self, outcome: &Outcome, expected: impl Into<Expected<'a>>) -> Result<(), VerifyError> {
        let expected = expected.into();
        if outcome.replaced.is_some() {
            let mut decision = outcome.clone();
            let finish = decision.replaced.take().expect("it has one");
            self.check_known(&decision, expected).map_err(|error| self.explain(&decision, expected, error))?;
            self.check(&finish, Expected { op: None, ..expected })?;
        } else {
            self.check_known(outcome, expected).map_err(|error| self.explain(outcome, expected, error))?;
        }
        outcome.check_finish(expected.op, self.network())
    }

    /// Puts a failure down to the directory, if the outcome or its operation names a partition that this verifier doesn't know.
    fn explain(&self, outcome: &Outcome, expected: Expected, error: VerifyError) -> VerifyError {
        let named = expected.op.and_then(Operation::destination);
        // Ledgers that have no listed partition here may have been given one.
        let is_unknown = |name: &str| self.network().partition_named(name).is_none();
        let is_ahead =
            outcome.is_ahead_of(self.network()) || (error == VerifyError::Operation && named.is_some_and(is_unknown));
        if is_ahead { VerifyError::UnknownPartition } else { error }
    }

    fn check_known(&self, outcome: &Outcome, expected: Expected) -> Result<(), VerifyError> {
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let proof = certificate.proof.as_ref().ok_or(VerifyError::Missing)?;
        let is_same = |verified: &Verified| verified.proof == *proof;
        let known = self.proofs_with(certificate.block, proof, is_same)?;
        known.iter().find(|verified| is_same(verified)).ok_or(VerifyError::Missing)?.block.check_in(
            self.network(),
            outcome,
            expected,
        )
    }

    /// Like [`Verifier::check`], but a block that is already proven needs no second proof.
    ///
    /// The certificate is then given the one that was verified, so that it passes offline too.
    pub fn verify<'a>(&self, outcome: &mut Outcome, expected: impl Into<Expected<'a>>) -> Result<(), VerifyError> {
        let (expected, finish) = (expected.into(), outcome.replaced.take());
        let verdict = self.verify_known(outcome, expected).map_err(|error| self.explain(outcome, expected, error));
        outcome.replaced = finish;
        verdict?;
        outcome.replaced.iter_mut().try_for_each(|finish| self.verify(finish, Expected { op: None, ..expected }))?;
        outcome.check_finish(expected.op, self.network())
    }

    fn verify_known(&self, outcome: &mut Outcome, expected: Expected) -> Result<(), VerifyError> {
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let known = match &certificate.proof {
            Some(proof) => self.proofs_with(certificate.block, proof, |verified| {
                verified.block.proven().full || verified.proof == *proof
            })?,
            None => self.proofs(certificate.block),
        };
        let mut problem = VerifyError::Missing;
        for verified in known.iter().rev() {
            match verified.block.check_in(self.network(), outcome, expected) {
                Ok(()) => {
                    outcome
                        .certificate
                        .iter_mut()
                        .for_each(|certificate| certificate.proof = Some(verified.proof.clone()));
                    return Ok(());
                }
                Err(error) => problem = error,
            }
        }
        Err(problem)
    }

    /// The sets that a verified certificate rests on, and that have handed over since; see [`retired_sets`].
    pub fn retired(&self, certificate: &Certificate) -> Vec<SetId> {
        self.sources_of(certificate).flat_map(|source| retired_sets(certificate, &lock(&source.sets))).collect()
    }

    /// Whether one of those sets was known to have retired by then, so that it can't have ordered what was sent then.
    pub(crate) fn had_retired(&self, certificate: &Certificate, then: Instant) -> bool {
        self.sources_of(certificate).any(|source| {
            let retired = retired_sets(certificate, &lock(&source.sets));
            let advances = lock(&source.advances);
            let known_then = advances.iter().find(|(at, _)| *at > then).map(|(_, sets)| sets);
            let is_older = |id: &SetId, sets: &Vec<SetId>| sets.iter().any(|set| set.ledger == id.ledger && id < set);
            retired.iter().any(|id| known_then.is_none_or(|sets| is_older(id, sets)))
        })
    }

    fn sources_of(&self, certificate: &Certificate) -> impl Iterator<Item = &Partition> {
        let sources = certificate.proof.iter().flat_map(|proof| self.sources(proof.header.draft.partition));
        sources.map(|source| self.listed(source))
    }

    pub(crate) fn has_proof_of(&self, block: Hash) -> bool {
        lock(&self.remembered).by_block.contains_key(&block)
    }

    /// Remembers the proof if it is good, so that the block's certificates then cost no pairing.
    pub(crate) fn prove(&self, block: Hash, proof: &Arc<Proof>) {
        let _ = self.proofs_with(block, proof, |_| true);
    }

    fn proofs(&self, block: Hash) -> Proofs {
        lock(&self.remembered).by_block.get(&block).cloned().unwrap_or_default()
    }

    /// The block's verified proofs. Unless one of them serves, `proof` is verified and joins them.
    fn proofs_with(
        &self,
        block: Hash,
        proof: &Arc<Proof>,
        serves: impl Fn(&Verified) -> bool,
    ) -> Result<Proofs, ProofError> {
        let sufficient = || Some(self.proofs(block)).filter(|known| known.iter().any(|verified| serves(verified)));
        if let Some(known) = sufficient() {
            return Ok(known);
        }
        let id = proof.header.draft.partition;
        if !self.network().knows(id) {
            return Err(ProofError::Malformed);
        }
        let _listed = self.partitions.get(id).map(|listed| lock(&listed.proving));
        let _opened = id.is_opened().then(|| lock(&self.proving[usize::from(block.0[0]) % self.proving.len()]));
        if let Some(known) = sufficient() {
            return Ok(known);
        }
        let verified = Arc::new(Verified { block: ProvenBlock::verify(proof, &self.sets(id))?, proof: proof.clone() });
        let mut known = self.proofs(block);
        lock(&self.remembered).insert(verified.clone());
        known.push(verified);
        Ok(known)
    }
}
