//! Verifies certificates at a pairing for each block, and follows each partition's validator sets.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use chimera_ops::{Certificate, Expected, Outcome, ProvenBlock, SetHistory, VerifyError, retired_sets};
use chimera_types::{Hash, Network, PartitionId, Proof, ProofError, Quorum, SetId, Sets};
use smallvec::SmallVec;

use crate::lock;

const PROOFS_REMEMBERED_MAX: usize = 8_192;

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
    /// When this verifier learned that each set had handed over.
    retirements: Mutex<HashMap<SetId, Instant>>,
    /// Held through pairings, so that threads check a proof once between them, and never with outdated sets.
    proving: Mutex<()>,
}

pub struct Verifier {
    network: Arc<Network>,
    partitions: Vec<Partition>,
    remembered: Mutex<Remembered>,
}

impl Verifier {
    pub fn new(network: Arc<Network>) -> Verifier {
        let partition = |id| Partition {
            sets: Mutex::new(Arc::new(Sets::new(network.clone(), id))),
            retirements: Mutex::default(),
            proving: Mutex::default(),
        };
        let partitions = network.partitions().map(partition).collect();
        Verifier { network, partitions, remembered: Mutex::default() }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Panics on a partition that is not of this network.
    pub fn sets(&self, partition: PartitionId) -> Arc<Sets> {
        lock(&self.partitions[usize::from(partition)].sets).clone()
    }

    /// Verifies the handovers that are new, and keeps them up to the first that fails.
    pub fn adopt(&self, handovers: &SetHistory) -> Result<(), ProofError> {
        for (name, history) in &handovers.partitions {
            let id = self.network.partition_named(name).ok_or(ProofError::Malformed)?;
            let partition = &self.partitions[usize::from(id)];
            let _proving = lock(&partition.proving);
            let before = self.sets(id);
            let (mut sets, mut retired) = (Sets::clone(&before), Vec::new());
            let adopted = history.iter().try_for_each(|handover| {
                let successor = handover.set.id;
                retired.extend(sets.adopt(handover)?.then(|| SetId { epoch: successor.epoch - 1, ..successor }));
                Ok(())
            });
            if !retired.is_empty() {
                self.forget_disproved(&before, &sets);
                *lock(&partition.sets) = Arc::new(sets);
                lock(&partition.retirements).extend(retired.into_iter().map(|id| (id, Instant::now())));
            }
            adopted?;
        }
        Ok(())
    }

    /// A handover can show that a set signed a block after its time.
    fn forget_disproved(&self, before: &Sets, after: &Sets) {
        let weighs_alike = |quorum: &Quorum| before.weigh(quorum) == after.weigh(quorum);
        let stands = |Verified { proof, .. }: &Verified| {
            proof.header.draft.partition != after.partition() || proof.quorums.iter().all(weighs_alike)
        };
        lock(&self.remembered).by_block.values_mut().for_each(|proofs| proofs.retain(|verified| stands(verified)));
    }

    /// Checks that the certificate, as it stands, proves this outcome and that it is the expected one.
    pub fn check<'a>(&self, outcome: &Outcome, expected: impl Into<Expected<'a>>) -> Result<(), VerifyError> {
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let proof = certificate.proof.as_ref().ok_or(VerifyError::Missing)?;
        let is_same = |verified: &Verified| verified.proof == *proof;
        let known = self.proofs_with(certificate.block, proof, is_same)?;
        known.iter().find(|verified| is_same(verified)).ok_or(VerifyError::Missing)?.block.check(outcome, expected)
    }

    /// Like [`Verifier::check`], but a block that is already proven needs no second proof.
    ///
    /// The certificate is then given the one that was verified, so that it passes offline too.
    pub fn verify<'a>(&self, outcome: &mut Outcome, expected: impl Into<Expected<'a>>) -> Result<(), VerifyError> {
        let (certificate, expected) = (outcome.certificate.as_ref().ok_or(VerifyError::Missing)?, expected.into());
        let known = match &certificate.proof {
            Some(proof) => self.proofs_with(certificate.block, proof, |verified| {
                verified.block.proven().full || verified.proof == *proof
            })?,
            None => self.proofs(certificate.block),
        };
        let mut problem = VerifyError::Missing;
        for verified in known.iter().rev() {
            match verified.block.check(outcome, expected) {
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
        self.partition_of(certificate).map(|of| retired_sets(certificate, &lock(&of.sets))).unwrap_or_default()
    }

    /// Whether one of those sets was known to have retired by then, so that it can't have ordered what was sent then.
    pub(crate) fn had_retired(&self, certificate: &Certificate, then: Instant) -> bool {
        let learned = |id| lock(&self.partition_of(certificate)?.retirements).get(id).copied();
        self.retired(certificate).iter().filter_map(learned).any(|learned| learned <= then)
    }

    fn partition_of(&self, certificate: &Certificate) -> Option<&Partition> {
        self.partitions.get(usize::from(certificate.proof.as_ref()?.header.draft.partition))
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
        let _proving = lock(&self.partitions.get(usize::from(id)).ok_or(ProofError::Malformed)?.proving);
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
